"""A change that would delete snapshots at the standby asks, also if that does not answer.

The copies are stopped, and the rules narrowed for east alone. Then west is named again. In the control the link is up."""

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
        c.run("protect", "east:f", "--keep-last", 2, "--yes")
        time.sleep(2)
        before = set(snapshots(c, "west:f"))
        if not CONTROL:
            c.dev("link", "cut")
        _, error = attempt(c, "protect", "east:f", "west")
        c.dev("link", "heal")
        time.sleep(10)
        gone = before - set(snapshots(c, "west:f"))
        return (
            not gone,
            f"{len(gone)} of {len(before)} snapshots at west went; protect said: {error}",
        )


conclude(check)
