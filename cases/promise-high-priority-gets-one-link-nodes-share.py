"""Bulk of a higher priority crosses first, also at a site with several link nodes.

Six moves of low priority fill a capped link, and then one of high priority begins. With seven pieces in
eight, it would have about three quarters of the bytes while it crosses. The control has one link node, not three."""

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
        # The bytes that the high move has had, and that all have.
        counts: list[tuple[int, int]] = []
        most = 0.9 * (MIB["high"] << 20)

        def is_nearly_across():
            had = {job["flock"]: job["link_bytes"] for job in jobs(c, "west")}
            counts.append((had["high"], sum(had.values())))
            return had["high"] > most

        deadline = time.monotonic() + 180
        need(is_nearly_across, 180, "the high move to cross", 0.3)
        left = deadline - time.monotonic()
        need(lambda: all(job["ended"] for job in jobs(c, "west")), left, "the moves to end", 0.3)
        # In the last count the others may have had the link to themselves.
        first, last = counts[0], counts[-2 if len(counts) > 3 else -1]
        share = (last[0] - first[0]) / (last[1] - first[1])
        return share > 0.55, f"the high move had {share:.0%} of the link while it crossed"


conclude(check)
