"""A full disk is no fault: once there is room again, every node is up and the site is healthy. Needs root.

Area: storage. An idle node saves its index after 10 s. Another program leaves each node a different number
of free pages, so that on one of them the last small file of that step does not fit. In the control it leaves 4 MiB."""

import os
import shutil

from sites_by_hand import main
from small_disks import own_disk, unmounting
from verdict import enter_namespace, need, until

STORAGE = [f"s{number}" for number in range(1, 7)]


def trial(sites, control):
    disks = {name: own_disk(sites, name, 256) for name in STORAGE}
    sites.site("east", {"e1": "catalog,link"} | dict.fromkeys(STORAGE, "storage"))

    def tables(name):
        return set(os.listdir(disks[name] / "store/index/tables"))

    def has_tried(name):
        return "upkeep failed" in sites.log(name) or tables(name) != before[name]

    sites.load("east", "shop", {"vm": os.urandom(1 << 20)})
    before = {name: tables(name) for name in STORAGE}
    for pages, data in enumerate(disks.values(), 1):
        left = 4 << 20 if control else pages * 4096
        with open(data / "filler", "wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(data).free - left)
    need(lambda: all(map(has_tried, STORAGE)), 90, "the nodes to save their indexes", 0.5)
    until(lambda: any("is damaged" in sites.log(name) for name in STORAGE), 3)
    for data in disks.values():
        (data / "filler").unlink()

    def is_whole():
        status = sites.status("east")
        return status["healthy"] and all(node["up"] for node in status["nodes"])

    until(lambda: not is_whole(), 5, 0.5)
    is_right = bool(until(is_whole, 30, 1))
    damaged = [name for name in STORAGE if "index is damaged" in sites.log(name)]
    problems = sites.status("east")["problems"]
    return is_right, f"indexes called damaged: {damaged}; problems: {problems}"


enter_namespace(own_network=False)
main(unmounting(trial))
