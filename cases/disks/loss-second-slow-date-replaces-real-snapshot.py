"""Two snapshots that a slow clock dates before the last right one, the second earlier still, do not make `prune` delete it."""

import os
import time

from partitioned_sites import ALL
from sites_by_hand import main
from stepped_clock import restart_with_clocks

HOUR_S, DAY_S = 3600, 24 * 3600


def trial(sites, control):  # In the control the two wrong dates are in order.
    sites.site("east", {"e1": ALL})
    clock = restart_with_clocks(sites)["e1"]
    sites.settle("east")
    sites.load("east", "shop", {"a": os.urandom(1 << 20)}, "day0")
    midnight = int(-time.time()) % DAY_S
    wrong = (10, 15) if control else (15, 10)
    for name, hour in zip(("day1", "day2", "day3", "day4"), (22, *wrong, 94), strict=True):
        clock.set(midnight + hour * HOUR_S)
        sites.run("snapshot", f"east:shop@{name}")
    dates = {it["name"]: it["created"][5:16] for it in sites.run("show", "east:shop")["snapshots"]}
    removed = sites.run("prune", "east:shop", "--keep-daily", 7)["removed"]
    return "day1" not in removed, f"of {dates}, --keep-daily 7 deleted {removed}"


main(trial)
