"""A site of one node whose clock is stepped by days between snapshots."""

import os
from collections.abc import Callable

from partitioned_sites import ALL
from sites_by_hand import Sites
from stepped_clock import Clock

DAY_S = 24 * 3600


def dated_flock(sites: Sites) -> Callable[[str, int], None]:
    """Imports east:shop@day0. Returns what takes a snapshot of a name on a day."""

    def take(name, day):
        clock.set(day * DAY_S)
        sites.run("snapshot", f"east:shop@{name}")

    sites.site("east", {"e1": ALL})
    clock = Clock(sites.home / "e1")
    sites.stop("e1")
    sites.start("e1", env=clock.env)
    sites.settle("east")
    sites.load("east", "shop", {"a": os.urandom(1 << 20)}, "day0")
    return take
