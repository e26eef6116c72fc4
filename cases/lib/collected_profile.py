"""A restored catalog that names a boot profile which has since been replaced."""

import os

from cluster import uris
from nbd import Disk
from partitioned_sites import ALL, jobs_end
from sites_by_hand import Sites
from verdict import SetUpFailed


def boot(sites: Sites, blocks: range) -> None:
    disk = Disk(*uris(sites.run("launch", "east:shop", "--disks-only")).values())
    for block in blocks:
        disk.read(block * 4096, 4096)
    disk.close()
    sites.run("stop", "east:shop")


def restore_earlier_profile(sites: Sites, collect: bool, first=lambda: None) -> dict[str, bytes]:
    """Returns the images of east:shop. `first` runs as soon as that is imported."""
    sites.site("east", {"e1": ALL})
    images = {"vm": os.urandom(8 << 20)}
    sites.load("east", "shop", images)
    first()
    boot(sites, range(0, 1000, 20))
    sites.run("site", "backup", "east", "backup.json")
    boot(sites, range(1000, 2000, 20))
    if collect and not sum(sites.run("gc", "east")["chunks_freed"] for _ in range(3)):
        raise SetUpFailed("the first profile was not collected")
    sites.stop("e1")
    sites.restore("e1", "backup.json")
    sites.start("e1")
    jobs_end(sites, "east")
    return images
