# Expected to fail: see the README's known issues.
"""`ok-to-stop` refuses a storage node if guests' writes would fail without it, because another has room for
chunks but too little for a journal. Needs a mount namespace. In the control that node has room for both."""

import os
import shutil
import time

from cluster import uris
from nbd import Disk, NbdError
from sites_by_hand import main
from small_disks import own_disk, unmounting
from verdict import enter_namespace

MIB = 1 << 20


def trial(s, control):
    data = own_disk(s, "s3", 300)
    s.site("east", {"c": "catalog,link,host", "s1": "storage", "s2": "storage", "s3": "storage"})
    s.load("east", "f", {"vm": os.urandom(MIB)})
    with open(data / "filler", "wb") as filler:
        left = (150 if control else 55) * MIB
        os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(data).free - left)
    guest = Disk(*uris(s.run("launch", "east:f", "--disks-only")).values(), 25)
    status = s.settle("east")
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
main(unmounting(trial))
