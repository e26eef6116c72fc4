"""A guest that powers itself off stays off, also while its launch waits for another guest's first sector.

In the control no VM comes `after` another."""

import os
import time

from bios_disks import entry, flock_of, launch_across_cut, write_disks
from client_tools import SMALL
from cluster import cluster
from real_guests import shown
from two_sites import attempt
from verdict import CONTROL, conclude, need

FLOCK = flock_of(
    entry("db", "data", "root"),
    entry("batch", "root"),
    entry("web", "root", after=[] if CONTROL else ["db"]),
)
# Waits 2 s, and powers off through ACPI.
ONCE = bytes.fromhex("fbb486b91e0031d2cd15ba0406b80020eff4ebfd")


def check():
    with cluster(*SMALL) as c:
        write_disks(c.scratch, 1, ONCE)
        (c.scratch / "data.raw").write_bytes(os.urandom(8 << 20))
        c.load("west", "base", {"a": {"d": c.scratch / "root.raw"}}, "one")
        _, launch = launch_across_cut(c, FLOCK)
        need(lambda: attempt(c, "show", "west:g")[0], 30, "the clone")
        states, end = [], time.monotonic() + 45
        while time.monotonic() < end:
            if [state := shown(c, "west:g", "batch")["state"]] != states[-1:]:
                states.append(state)
            time.sleep(0.2)
        launch.kill()
        need(lambda: "off" in states, 0, f"it to power off: {states}")
        return states.count("running") <= 1, f"in one launch, batch was {states}"


conclude(check)
