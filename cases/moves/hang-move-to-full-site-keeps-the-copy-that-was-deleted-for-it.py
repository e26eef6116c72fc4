# Takes 2 minutes
"""A move that has stalled at a full destination goes on once the flock's outdated copy there is deleted and
collected. With --control the same bytes are a copy of another flock."""

import os

from cluster import uris
from nbd import Disk
from sites_by_hand import Sites, main
from verdict import need, until

ALL = "catalog,link,storage,host"
CAPACITY_MIB, OLD_MIB, NEW_MIB, WRITTEN_MIB = 128, 56, 40, 40


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    sites.site("east", {"e1": ALL})
    sites.found("west", "w1", ALL, more=["--capacity", f"{CAPACITY_MIB}MiB"])
    sites.settle("west")
    sites.run("site", "pair", "east", "west")
    copied = "unrelated" if control else "shop"
    sites.load("east", copied, {"a": os.urandom(OLD_MIB << 20)}, "old")
    sites.run("copy", f"east:{copied}@old", "west")
    new = os.urandom(NEW_MIB << 20).ljust(OLD_MIB << 20, b"\0")
    sites.load("east", "shop", {"a": new}, "new", *([] if control else ["--update"]))
    sites.load("west", "other", {"a": bytes(WRITTEN_MIB << 20)})

    sites.run("link", "cap", "east", "west", "1mbit")
    job = sites.run("move", "east:shop", "west", "--disks-only")["job"]
    disk = Disk(*uris(sites.run("launch", "west:other", "--disks-only")).values())
    for mib in range(WRITTEN_MIB):
        disk.write(mib << 20, os.urandom(1 << 20))
    disk.close()
    sites.run("stop", "west:other")
    sites.run("link", "cap", "east", "west", "off")
    need(lambda: "full" in (sites.run("job", "show", job)["error"] or ""), 60, "the stall")

    sites.run("rm", f"west:{copied}@old", "--yes")
    freed = sum(sites.run("gc", "west")["bytes_freed"] for _ in range(5))

    def is_done() -> bool:
        sites.run("gc", "west")
        return bool(sites.run("job", "show", job)["state"] == "done")

    has_ended = bool(until(is_done, 90, pause=5))
    shown = sites.run("job", "show", job)
    return has_ended, (
        f"deleting {OLD_MIB} MiB freed {freed >> 20}, and the move is {shown['state']}: {shown['error']}"
    )


main(trial)
