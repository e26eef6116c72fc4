"""A snapshot that a slow clock dates on an earlier day does not make `prune` delete that real day's snapshot."""

from dated_snapshots import dated_flock
from sites_by_hand import main


def trial(sites, control):  # In the control the clock stays right.
    take = dated_flock(sites)
    for day in (1, 2, 3):
        take(f"day{day}", day)
    take("misdated", 3 if control else 1)
    take("day3-later", 3)
    sites.run("prune", "east:shop", "--keep-daily", 7)
    left = [it["name"] for it in sites.run("show", "east:shop")["snapshots"]]
    return "day1" in left, f"after four real days, --keep-daily 7 leaves {left}"


main(trial)
