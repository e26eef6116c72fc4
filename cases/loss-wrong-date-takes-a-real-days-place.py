"""A snapshot that was taken while the clock was wrong does not make `prune` delete the snapshot of a real day that the rule keeps."""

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
    take("day1", 1)
    take("day2", 2)
    take("misdated", 2 if control else 30)
    take("day2-later", 2)
    sites.run("prune", "east:shop", "--keep-daily", 3)
    left = [it["name"] for it in sites.run("show", "east:shop")["snapshots"]]
    return "day0" in left, f"after three real days, --keep-daily 3 leaves {left}"


main(trial)
