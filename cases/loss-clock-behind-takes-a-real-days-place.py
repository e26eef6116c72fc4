"""A snapshot that a slow clock dates on an earlier day does not make `prune` delete that real day's snapshot."""

import os

from partitioned_sites import ALL
from sites_by_hand import main
from stepped_clock import Clock

DAY_S = 24 * 3600


def trial(sites, control):  # In the control the clock stays right.
    def take(name, day):
        clock.set(day * DAY_S)
        sites.run("snapshot", f"east:shop@{name}")

    sites.site("east", {"e1": ALL})
    clock = Clock(sites.home / "e1")
    sites.stop("e1")
    sites.start("e1", env=clock.env)
    sites.settle("east")
    sites.load("east", "shop", {"a": os.urandom(1 << 20)}, "day0")
    for day in (1, 2, 3):
        take(f"day{day}", day)
    take("misdated", 3 if control else 1)
    take("day3-later", 3)
    sites.run("prune", "east:shop", "--keep-daily", 7)
    left = [it["name"] for it in sites.run("show", "east:shop")["snapshots"]]
    return "day1" in left, f"after four real days, --keep-daily 7 leaves {left}"


main(trial)
