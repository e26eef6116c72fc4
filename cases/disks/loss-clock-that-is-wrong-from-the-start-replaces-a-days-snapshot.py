"""`prune --keep-daily` keeps each day's only snapshot, also if the next day's was taken by a node that had started
with its clock 23 hours behind. No date is then out of order. In the control the clock is right."""

import os
import time

from partitioned_sites import ALL
from sites_by_hand import Sites, main
from stepped_clock import Clock

HOUR_S, DAY_S = 3600, 24 * 3600


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.site("east", {"e1": ALL})
    s.load("east", "shop", {"a": os.urandom(4096)}, "day0")
    clock, noon = Clock(s.home), int(12 * HOUR_S - time.time()) % DAY_S
    for day, behind_h in (1, 0), (2, 0 if control else 23), (3, 0):
        s.stop("e1")
        clock.set(noon + day * DAY_S - behind_h * HOUR_S)
        s.start("e1", env=clock.env)
        s.settle("east")
        s.run("snapshot", f"east:shop@day{day}")
    removed = s.run("prune", "east:shop", "--keep-daily", 7)["removed"]
    return "day1" not in removed, f"--keep-daily 7 deleted {removed}"


main(trial)
