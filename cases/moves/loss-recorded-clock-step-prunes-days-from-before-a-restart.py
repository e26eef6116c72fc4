"""A step of the clock that the site has recorded costs no day's snapshot, also if the node restarted at some earlier time.

The clock is right at the restart, and the step lies between two later snapshots. The control has no restart."""

import os

from partitioned_sites import ALL
from sites_by_hand import Sites, main
from stepped_clock import restart_with_clocks

DAY_S = 24 * 3600


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.site("east", {"e1": ALL})
    clock = restart_with_clocks(s)["e1"]
    s.settle("east")
    s.load("east", "shop", {"a": os.urandom(1 << 20)}, "day0")
    for day in 1, 2:
        clock.set(day * DAY_S, day * DAY_S)  # A day really passes.
        if day == 2 and not control:
            s.stop("e1")
            s.start("e1", env=clock.env)
        s.settle("east")
        s.run("snapshot", f"east:shop@day{day}")
    clock.set(30 * DAY_S, 2 * DAY_S)
    s.run("snapshot", "east:shop@misdated")
    removed = s.run("prune", "east:shop", "--keep-daily", 3)["removed"]
    return not {"day0", "day1"} & set(removed), f"on day 2, --keep-daily 3 removed {removed}"


main(trial)
