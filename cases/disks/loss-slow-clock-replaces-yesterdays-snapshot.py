"""A snapshot that a slow clock dates half a day before the last one does not make `prune` delete that one."""

import os
import time

from partitioned_sites import ALL
from sites_by_hand import main
from stepped_clock import restart_with_clocks

HOUR_S, DAY_S = 3600, 24 * 3600


def trial(sites, control):  # In the control the clock stays right.
    def take(name, day, behind_h=0):
        clock.set(evening + day * DAY_S - behind_h * HOUR_S)
        sites.run("snapshot", f"east:shop@{name}")

    sites.site("east", {"e1": ALL})
    clock = restart_with_clocks(sites)["e1"]
    sites.settle("east")
    sites.load("east", "shop", {"a": os.urandom(1 << 20)}, "day0")
    evening = int(22 * HOUR_S - time.time()) % DAY_S
    take("day1", 1)
    take("day2", 2, 0 if control else 36)
    take("day3", 3)
    dates = {it["name"]: it["created"][5:16] for it in sites.run("show", "east:shop")["snapshots"]}
    removed = sites.run("prune", "east:shop", "--keep-daily", 7)["removed"]
    return "day1" not in removed, f"of {dates}, --keep-daily 7 deleted {removed}"


main(trial)
