"""No snapshot goes unasked. The operator agreed to deletions at east alone, and then moves the flock to west.

In the control the rules are not narrowed."""

import time

from cluster import cluster
from two_sites import attempt, make, snapshots
from verdict import CONTROL, conclude, need


def check():
    with cluster("--nodes", 1, "--hosts", 1, "--link-nodes", 1, "--rtt", "10ms") as c:
        make(c, "f", 1)
        c.run("protect", "east:f", "west", "--every", "1s", "--keep-last", 30)
        need(lambda: len(snapshots(c, "west:f")) >= 7, 60, "some copies", 0.5)
        c.run("protect", "east:f", "--no-standby", "--every", "1h")
        narrow = "protect", "east:f", "--keep-last", 30 if CONTROL else 2
        _, asked = attempt(c, *narrow)
        c.run(*narrow, "--yes")
        time.sleep(2)
        before = set(snapshots(c, "west:f"))
        attempt(c, "move", "east:f", "west", "--keep-stopped")
        time.sleep(8)
        gone = before - set(snapshots(c, "west:f"))
        is_right = not gone or "at west" in (asked or "")
        return is_right, f"{len(gone)} of {len(before)} at west went; it had asked: {asked}"


conclude(check)
