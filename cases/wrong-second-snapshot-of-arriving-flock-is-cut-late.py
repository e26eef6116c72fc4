# Expected to fail: see the README's known issues.
"""A snapshot of an arriving flock captures its state at once, or fails, also behind one that waits.

The link is cut, and the guest has written single sectors of blocks that have not arrived. Two snapshots
are asked for, the guest overwrites a block, and the link heals. The control leaves out the first."""

import time
from concurrent.futures import ThreadPoolExecutor

from cluster import cluster
from salvaged import MIB
from two_sites import attempt, block, get, jobs, make, put
from verdict import CONTROL, conclude, need

BEFORE, AFTER = block("before the snapshot"), block("long after the snapshot")


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "10ms") as c, ThreadPoolExecutor() as pool:
        make(c, mib=16)
        c.run("link", "cap", "east", "west", "500kbit")
        c.run("move", "east:shop", "west", "--disks-only")
        get(c, "west:shop")
        c.dev("link", "cut")
        put(c, "west:shop", BEFORE)
        for mib in range(3, 16, 4):
            put(c, "west:shop", b"s" * 512, mib * MIB + MIB // 2)

        for name in ["safe"] if CONTROL else ["first", "safe"]:
            known = len(jobs(c, "west"))
            asked = pool.submit(attempt, c, "snapshot", f"west:shop@{name}")
            need(lambda n=known, it=asked: it.done() or len(jobs(c, "west")) > n, 20, "the job")
            time.sleep(5)
        time.sleep(5)
        put(c, "west:shop", AFTER)
        c.dev("link", "heal")
        need(lambda: c.works("link", "cap", "east", "west", "off"), 60, "the cap to go")

        if error := asked.result()[1]:
            return True, f"the snapshot failed, and claimed nothing: {error}"
        c.run("launch", "west:shop@safe", "--as", "twin", "--disks-only")
        held = get(c, "west:twin")
        return held == BEFORE, f"the snapshot succeeded, and holds {held.rstrip(b'.')[:40]}"


conclude(check)
