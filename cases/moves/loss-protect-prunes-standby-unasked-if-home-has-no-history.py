"""A change that would delete snapshots at the standby asks.

The schedule is ended, and its snapshots are deleted at the home, so that west has the only history. Then the flock
is protected again with a narrower rule. In the control east keeps one of them."""

import time

from cluster import cluster
from two_sites import attempt, make, snapshots
from verdict import CONTROL, conclude, need


def check():
    with cluster("--nodes", 1, "--hosts", 1, "--link-nodes", 1, "--rtt", "10ms") as c:
        make(c, "f", 1)
        c.run("protect", "east:f", "west", "--every", "1s", "--keep-last", 30)
        need(lambda: len(snapshots(c, "west:f")) >= 7, 60, "some copies", 0.5)
        c.run("protect", "east:f", "--off")
        time.sleep(2)
        scheduled = [name for name in snapshots(c, "east:f") if name.startswith("auto-")]
        for name in scheduled[: -1 if CONTROL else None]:
            c.run("rm", f"east:f@{name}", "--yes")
        before = set(snapshots(c, "west:f"))
        _, error = attempt(c, "protect", "east:f", "west", "--every", "1h", "--keep-last", 2)
        time.sleep(10)
        gone = before - set(snapshots(c, "west:f"))
        return (
            not gone,
            f"{len(gone)} of {len(before)} snapshots at west went; protect said: {error}",
        )


conclude(check)
