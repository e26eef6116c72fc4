# Expected to fail: see the README's known issues.
"""`status` is healthy only if recent writes have three copies, also while a node that is back from its restart
is still in maintenance. In the control it is restarted without maintenance."""

import os
import time

from cluster import uris
from nbd import Disk
from sites_by_hand import main
from verdict import need, until


def trial(s, control):
    s.site("east", {"c": "catalog,link,host", "s1": "storage", "s2": "storage", "s3": "storage"})
    s.load("east", "f", {"vm": os.urandom(1 << 20)})
    disk = Disk(*uris(s.run("launch", "east:f", "--disks-only")).values(), 60)

    def write():
        """Returns the nodes whose journals have it."""
        block = os.urandom(4096)
        disk.write(0, block)
        disk.flush()
        try:
            files = s.home.glob("*/data/journal/*.segment")
            return sorted({it.parts[-4] for it in files if block in it.read_bytes()})
        except FileNotFoundError:
            return write()

    write()
    if not control:
        s.run("node", "maintenance", "east", "s3", "on")
    need(lambda: s.run("node", "ok-to-stop", "east", "s3"), 30, "ok-to-stop")
    s.stop("s3")
    write()
    s.start("s3")
    if not until(lambda: s.status("east")["healthy"], 30):
        return not control, "status does not call the site healthy"
    time.sleep(10)
    keepers, status = write(), s.status("east")
    return len(keepers) == 3 or not status["healthy"], (
        f"healthy: {status['healthy']}, copies: {status['copies']}, problems: {status['problems']}; "
        f"a flushed write is on {keepers}; ok-to-stop s1: {s.attempt('node', 'ok-to-stop', 'east', 's1')}"
    )


main(trial)
