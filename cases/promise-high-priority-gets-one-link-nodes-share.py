# Expected to fail: see the README's known issues.
"""Bulk of a higher priority crosses first, also at a site with several link nodes.

Six moves of low priority fill a capped link, and then one of high priority begins. With seven pieces in
eight, it would end after about a third of the whole time. The control has one link node, not three."""

import time

from cluster import cluster
from two_sites import jobs, make
from verdict import CONTROL, conclude, need

MIB = {**{f"low{n}": 16 for n in range(6)}, "high": 40}


def check():
    link_nodes = 1 if CONTROL else 3
    with cluster("--nodes", 3, "--hosts", 1, "--link-nodes", link_nodes, "--link", "1gbit") as c:
        c.run("link", "cap", "east", "west", "40mbit")
        for flock, mib in MIB.items():
            make(c, flock, mib=mib)
        for flock in MIB:
            priority = flock.rstrip("012345")
            c.run("move", f"east:{flock}", "west", "--disks-only", "--priority", priority)
        began, took = time.monotonic(), {}

        def have_ended():
            for job in jobs(c, "west"):
                if job["ended"]:
                    took.setdefault(job["flock"], round(time.monotonic() - began, 1))
            return len(took) == len(MIB)

        need(have_ended, 180, "the moves to end", 0.3)
        share = took["high"] / max(took.values())
        return share < 0.55, f"the high move took {share:.0%} of the whole time; seconds: {took}"


conclude(check)
