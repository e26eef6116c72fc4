"""An acknowledged import reads back, also if disks were replaced while the site had no flock."""

import os
import shutil
import time

from sites_by_hand import main
from verdict import Refused, need

STORES = ["s1", "s2", "s3"]


def trial(sites, control):
    sites.found("east", "e1", "catalog,link")
    for name in STORES:
        sites.join("east", name, "storage", data=[sites.home / name / d for d in ("d1", "d2")])
    sites.settle("east")
    images = {"a": os.urandom(64 << 20)}
    sites.load("east", "trial", images)
    if control:
        sites.load("east", "other", {"a": os.urandom(4096)})
    sites.settle("east")
    sites.run("rm", "east:trial", "--yes")

    sites.stop(*STORES)
    for name in STORES:
        shutil.rmtree(sites.home / name / "d2")
        sites.start(name)
    if control:
        need(lambda: all(node["up"] for node in sites.status("east")["nodes"]), 30, "the nodes")
        time.sleep(2)
        sites.run("rm", "east:other", "--yes")
    sites.settle("east")

    sites.load("east", "shop", images)
    healthy = sites.status("east")["healthy"]
    try:
        return sites.export("east:shop@one") == images, "the import exports"
    except Refused as error:
        return False, f"the import succeeded, healthy was {healthy}, and its export says: {error}"


main(trial)
