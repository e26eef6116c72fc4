"""A VM does not run before the BIOS guest that it comes `after`, also if the link is cut at launch.

In the control that guest has one disk."""

from bios_disks import entry, flock_of, heal, launch_across_cut, running_clones, write_disks
from client_tools import SMALL, finish
from cluster import cluster
from verdict import CONTROL, conclude, need, until

DATA = [] if CONTROL else ["data"]
FLOCK = flock_of(entry("db", "root", *DATA), entry("web", "empty", after=["db"]))


def check():
    with cluster(*SMALL) as c:
        write_disks(c.scratch, 8)
        (c.scratch / "empty.raw").write_bytes(bytes(1 << 20))  # It needs nothing from the link.
        _, launch = launch_across_cut(c, FLOCK)
        first = until(lambda: running_clones(c), 30, 0.5)
        heal(c)
        finish(launch)
        need(lambda: len(running_clones(c)) == 2, 60, "both to run")
        return first != ["web"], f"running while the link was cut: {first}"


conclude(check)
