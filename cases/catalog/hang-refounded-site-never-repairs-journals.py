"""Nodes that once followed a restored catalog still look after journals in a site that is founded again."""

import os
import shutil

from partitioned_sites import put
from sites_by_hand import main
from verdict import until

STORAGE = ["s1", "s2", "s3"]


def trial(sites, control):  # In the control the earlier site was never restored.
    sites.site("east", {"e1": "catalog,link", "h1": "host", **dict.fromkeys(STORAGE, "storage")})
    if not control:
        sites.run("site", "backup", "east", sites.home / "backup.json")
        sites.stop("e1")
        sites.restore("e1", sites.home / "backup.json")
        sites.start("e1")
        sites.settle("east")
        sites.run("gc", "east")

    # installing.md: a site that is founded again needs empty data folders.
    sites.stop(*sites.nodes)
    for node in sites.nodes.values():
        shutil.rmtree(node["data"][0])
    shutil.rmtree(sites.home / "e1/node")
    sites.config.unlink()
    sites.run("site", "init", "east", *sites.options("e1"), "--write-config", sites.config)
    sites.start("e1")
    until(lambda: sites.status("east"), 60)
    for name in ["h1", *STORAGE]:
        sites.rejoin(name)
        sites.start(name)
    sites.settle("east")

    sites.load("east", "shop", {"a": os.urandom(1 << 20)})
    sites.run("launch", "east:shop", "--disks-only")
    put(sites, "east:shop", "flushed")
    sites.stop("h1")
    sites.stop("s1")
    shutil.rmtree(sites.nodes["s1"]["data"][0])
    sites.start("s1")

    def is_repaired():
        return [it for it in sites.status("east")["problems"] if not it.startswith("h1:")] == []

    return bool(until(is_repaired, 90, 1)), f"status says {sites.status('east')['problems']}"


main(trial)
