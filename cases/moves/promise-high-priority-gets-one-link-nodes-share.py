"""Bulk of a higher priority crosses first, also at a site with several link nodes.

Six moves of low priority fill a capped link, and then one of high priority begins. With seven pieces in
eight, it would have about three quarters of the bytes until it ends, and end after about two fifths of
the whole time. The control has one link node, not three."""

import time

from cluster import cluster
from two_sites import jobs, make
from verdict import CONTROL, conclude, need

MIB = {**{f"low{n}": 16 for n in range(6)}, "high": 40}
# What the low moves send while the rest are being started is missing from the whole time. A machine that
# takes longer than this is judged by the bytes alone, which also count how late the high move ends.
STARTING_S_MAX = 5


def check():
    link_nodes = 1 if CONTROL else 3
    with cluster("--nodes", 3, "--hosts", 1, "--link-nodes", link_nodes, "--link", "1gbit") as c:
        c.run("link", "cap", "east", "west", "40mbit")
        for flock, mib in MIB.items():
            make(c, flock, mib=mib)
        first_began = time.monotonic()
        for flock in MIB:
            priority = flock.rstrip("012345")
            c.run("move", f"east:{flock}", "west", "--disks-only", "--priority", priority)
        began = time.monotonic()
        took: dict[str, float] = {}
        # The bytes that the high move has had, and that all have, until it is seen to have ended.
        counts: list[tuple[int, int]] = []

        def have_ended():
            listed = jobs(c, "west")
            if "high" not in took:
                had = {job["flock"]: job["link_bytes"] for job in listed}
                counts.append((had["high"], sum(had.values())))
            for job in listed:
                if job["ended"]:
                    took.setdefault(job["flock"], round(time.monotonic() - began, 1))
            return len(took) == len(MIB)

        def share_until(count: tuple[int, int]) -> float:
            return (count[0] - counts[0][0]) / (count[1] - counts[0][1])

        need(have_ended, 180, "the moves to end", 0.3)
        crossing = [count for count in counts if count[0] <= 0.9 * (MIB["high"] << 20)]
        while_crossing, until_end = share_until(crossing[-1]), share_until(counts[-1])
        of_time, starting = took["high"] / max(took.values()), began - first_began
        is_in_time = of_time < 0.55 or starting > STARTING_S_MAX
        return min(while_crossing, until_end) > 0.55 and is_in_time, (
            f"the high move had {while_crossing:.0%} of the link while it crossed and {until_end:.0%} until it "
            f"ended, after {of_time:.0%} of the whole time; starting took {starting:.1f} s; seconds: {took}"
        )


conclude(check)
