"""`ok-to-stop` refuses a storage node if writes would stop without it, because a node that shares its chunks is full. Needs a mount namespace."""

import os
import subprocess
import time

from cluster import uris
from nbd import Disk, NbdError
from sites_by_hand import main
from small_disks import own_disk, unmounting
from verdict import (
    enter_namespace,
)

ALL = "catalog,link,storage,host"

enter_namespace()


def trial(sites, control):
    disk = own_disk(sites, "s3", 400)
    sites.site(
        "east", {"e1": "catalog,link,host", "s1": "storage", "s2": "storage", "s3": "storage"}
    )
    sites.load("east", "shop", {"a": os.urandom(2 << 20)})
    guest = Disk(*uris(sites.run("launch", "east:shop", "--disks-only")).values(), timeout=25)
    sites.settle("east")
    if not control:
        subprocess.run(
            ["dd", "if=/dev/zero", f"of={disk}/other-data", "bs=1M"], capture_output=True
        )
    status = sites.status("east")
    print("status:", status["state"], "healthy:", status["healthy"], status["problems"])
    safe, reply = sites.attempt("node", "ok-to-stop", "east", "s2")
    if not safe:
        return not control, f"ok-to-stop refused: {reply}"
    sites.stop("s2")
    time.sleep(1)
    failures = []
    try:
        guest.write(0, os.urandom(1 << 20))
        guest.flush()
    except (NbdError, OSError) as error:
        failures.append(f"the guest's write: {error!r}")
    try:
        sites.load("east", "other", {"a": os.urandom(2 << 20)}, timeout=25)
    except Exception as error:
        failures.append(f"an import: {error!s:.200}")
    return (
        not failures,
        f"ok-to-stop said that s2 was safe to stop, and then failed: {failures or 'nothing'}",
    )


main(unmounting(trial))
