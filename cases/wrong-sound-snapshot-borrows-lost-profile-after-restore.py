"""After a catalog restore, a snapshot that was never deleted verifies, although its flock's boot profile has been collected."""

import os

from cluster import uris
from nbd import Disk
from partitioned_sites import ALL, jobs_end
from sites_by_hand import main
from verdict import SetUpFailed


def trial(sites, control):  # The control collects nothing.
    def boot(blocks):
        disk = Disk(*uris(sites.run("launch", "east:shop", "--disks-only")).values())
        for block in blocks:
            disk.read(block * 4096, 4096)
        disk.close()
        sites.run("stop", "east:shop")

    sites.site("east", {"e1": ALL})
    sites.load("east", "shop", {"vm": os.urandom(8 << 20)})
    boot(range(0, 1000, 20))
    sites.run("site", "backup", "east", "backup.json")
    boot(range(1000, 2000, 20))
    if not control and not sum(sites.run("gc", "east")["chunks_freed"] for _ in range(3)):
        raise SetUpFailed("the first profile was not collected")
    sites.stop("e1")
    sites.restore("e1", "backup.json")
    sites.start("e1")
    jobs_end(sites, "east")
    is_whole, reply = sites.attempt("verify", "east:shop@one")
    return is_whole, "the snapshot is whole" if is_whole else reply


main(trial)
