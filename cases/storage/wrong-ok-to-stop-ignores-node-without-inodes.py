"""`ok-to-stop` refuses a storage node if guests' writes would fail without it, because another has free bytes but
no inode for a journal. Needs root and loop devices. In the control that node has a hundred inodes left."""

import os
import time
from contextlib import suppress

from cluster import uris
from nbd import Disk, NbdError
from storage_site import StorageSites, main
from verdict import enter_namespace


def trial(s: StorageSites, control: bool) -> tuple[bool, str]:
    s.mount_disk("s3", 768)
    s.site("east", {"c": "catalog,link,host", "s1": "storage", "s2": "storage", "s3": "storage"})
    s.load("east", "f", {"vm": os.urandom(1 << 20)})
    guest = Disk(*uris(s.run("launch", "east:f", "--disks-only")).values(), 25)
    s.settle("east")
    litter = s.data("s3") / "litter"
    litter.mkdir()
    for number in range(os.statvfs(litter).f_favail - 100 * control):
        with suppress(OSError):
            (litter / str(number)).touch()
    time.sleep(10)  # The node has time to notice.
    status = s.status("east")
    safe, reply = s.attempt("node", "ok-to-stop", "east", "s2")
    if not safe:
        return not control, f"ok-to-stop refused: {reply}"
    s.stop("s2")
    time.sleep(1)
    try:
        guest.write(0, os.urandom(4096))
        guest.flush()
    except (NbdError, OSError) as error:
        return False, f"status was {status['state']}, ok-to-stop passed, and a write got {error!r}"
    return True, "ok-to-stop passed, and the guest wrote on"


enter_namespace(own_network=False)
main(trial)
