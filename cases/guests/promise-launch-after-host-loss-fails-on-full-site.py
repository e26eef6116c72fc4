"""On a full site, `launch` starts a dead host's VM elsewhere, as it starts one that `stop` could not fold."""

import os
import shutil

from cluster import uris
from partitioned_sites import get, main, put
from small_disks import own_disk, unmounting
from verdict import need

STORES = ["s1", "s2", "s3"]
JOURNAL_ROOM = 100 << 20  # Inside the slack that chunks may not use.


@unmounting
def trial(sites, control):
    disks = [own_disk(sites, name, 1024) for name in STORES]
    roles = {"e1": "catalog,link", **dict.fromkeys(STORES, "storage"), "h1": "host", "h2": "host"}
    sites.site("east", roles)
    sites.load("east", "shop", {"a": os.urandom(1 << 20)})
    host = sites.run("launch", "east:shop", "--disks-only")["vms"][0]["host"]
    for data in [] if control else disks:
        with open(data / "filler", "wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(data).free - JOURNAL_ROOM)
    put(sites, "east:shop", "flushed")
    sites.stop(host)
    need(lambda: not all(node["up"] for node in sites.status("east")["nodes"]), 30, "its death")
    done, said = sites.attempt("launch", "east:shop", "--disks-only")
    if not done:
        print("show:", uris(sites.run("show", "east:shop")))
        print("a second launch works:", sites.attempt("launch", "east:shop", "--disks-only")[0])
        return False, f"launch failed: {said}"
    return get(sites, "east:shop") == "flushed", "the VM is served elsewhere"


main(trial)
