"""A flock east:shop whose standby, west, cannot call its home. Needs root."""

import os

from partitioned_sites import PartitionedSites, put
from verdict import need, until


def stall_next_copy(s: PartitionedSites) -> None:
    s.found_pair()
    s.load("east", "shop", {"db": os.urandom(1 << 20)})
    s.run("launch", "east:shop", "--disks-only")
    s.run("protect", "east:shop", "west", "--every", "3s")
    need(lambda: s.run("show", "east:shop")["protection"]["snapshot"], 60, "the first copy")
    # West can no longer call east, so the next copy cannot fetch its data.
    s.drop([f"meta skgid {s.group('w1')} ip daddr {s.ip('e1')}"])
    put(s, "east:shop", "new")


def is_east_fenced(s: PartitionedSites) -> bool:
    """After a promotion of west. If not, both sites have confirmed a write."""
    if until(lambda: s.run("show", "east:shop")["home"] == "west", 45, 0.5):
        return True
    put(s, "east:shop", "east")
    put(s, "west:shop", "west")
    return False
