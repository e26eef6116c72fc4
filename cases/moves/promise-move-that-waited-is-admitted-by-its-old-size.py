"""A move that has waited for its destination fails if the flock no longer fits there, and the flock runs on
at its source. With --control the guest writes before the move is asked for, and not while it waits."""

import os
from typing import Any

from cluster import uris
from nbd import Disk
from sites_by_hand import Sites, main
from verdict import need, until

ALL = "catalog,link,storage,host"
CAPACITY_MIB, WRITTEN_MIB = 64, 96


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    sites.site("east", {"e1": ALL})
    sites.found("west", "w1", ALL, more=["--capacity", f"{CAPACITY_MIB}MiB"])
    sites.settle("west")
    sites.run("site", "pair", "east", "west")
    sites.load("east", "shop", {"a": os.urandom(1 << 20).ljust(WRITTEN_MIB << 20, b"\0")})
    (uri,) = uris(sites.run("launch", "east:shop", "--disks-only")).values()

    def write() -> None:
        disk = Disk(uri)
        for mib in range(WRITTEN_MIB):
            disk.write(mib << 20, os.urandom(1 << 20))
        disk.flush()
        disk.close()

    def shown() -> Any:
        return sites.run("job", "show", job)

    sites.stop("w1")
    if control:
        write()
    job = sites.run("move", "east:shop", "west", "--detach")["job"]
    need(lambda: shown()["stalled"], 60, "the move to wait for west")
    if not control:
        write()
    sites.start("w1")
    need(lambda: shown()["launched"] or shown()["state"] == "failed", 90, "west's answer")
    if sites.run("show", "east:shop")["state"] == "running":
        return True, f"the flock runs on: {shown()['error']}"
    return False, (
        f"{WRITTEN_MIB} MiB were handed over to a site of {CAPACITY_MIB} MiB: "
        f"{until(lambda: shown()['error'], 40)}"
    )


main(trial)
