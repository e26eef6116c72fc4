"""A snapshot that was taken while the clock was wrong does not make `prune` delete the snapshot of a real day that the rule keeps."""

from dated_snapshots import dated_flock
from sites_by_hand import main


def trial(sites, control):  # In the control the clock stays right.
    take = dated_flock(sites)
    take("day1", 1)
    take("day2", 2)
    take("misdated", 2 if control else 30)
    take("day2-later", 2)
    sites.run("prune", "east:shop", "--keep-daily", 3)
    left = [it["name"] for it in sites.run("show", "east:shop")["snapshots"]]
    return "day0" in left, f"after three real days, --keep-daily 3 leaves {left}"


main(trial)
