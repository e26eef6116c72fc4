"""After a catalog restore, `status` does not list for removal a flock that has lost only its boot profile."""

import os

from cluster import uris
from nbd import Disk
from partitioned_sites import ALL, jobs_end
from sites_by_hand import main
from verdict import SetUpFailed, need


def trial(sites, control):  # The control collects nothing.
    def boot(blocks):
        disk = Disk(*uris(sites.run("launch", "east:shop", "--disks-only")).values())
        for block in blocks:
            disk.read(block * 4096, 4096)
        disk.close()
        sites.run("stop", "east:shop")

    def checked():
        status = sites.status("east")
        return not any("wait" in problem for problem in status["problems"]) and status

    sites.site("east", {"e1": ALL})
    images = {"vm": os.urandom(8 << 20)}
    sites.load("east", "shop", images)
    boot(range(0, 1000, 20))
    sites.run("site", "backup", "east", "backup.json")
    boot(range(1000, 2000, 20))
    if not control and not sum(sites.run("gc", "east")["chunks_freed"] for _ in range(3)):
        raise SetUpFailed("the first profile was not collected")
    sites.stop("e1")
    sites.restore("e1", "backup.json")
    sites.start("e1")
    jobs_end(sites, "east")
    status = need(checked, 60, "the check of the snapshots")
    if sites.export("east:shop") != images:
        raise SetUpFailed("the flock is not whole")
    collected = sites.attempt("gc", "east")
    return not status["damaged"] and collected[0], (
        f"every byte of shop exports; status is {status['state']}: {status['problems']}; gc: {collected[1]}"
    )


main(trial)
