# Expected to fail: see the README's known issues.
"""A snapshot of an arriving flock holds the state of when it was asked for, or fails.

The link is cut, and the guest has written single sectors of blocks that have not arrived. A `snapshot`
waits for those, and the guest overwrites a block. Then the job's link node dies and the link heals, or
the flock is salvaged. The control only heals the link."""

import time
from concurrent.futures import ThreadPoolExecutor

from cluster import cluster
from salvaged import MIB
from two_sites import attempt, block, get, jobs, make, put
from verdict import CONTROL, conclude, need

BEFORE, AFTER = block("before the snapshot"), block("long after the snapshot")


def heal(c, _job):
    c.dev("link", "heal")
    need(lambda: c.works("link", "cap", "east", "west", "off"), 60, "the cap to go")


def kill_runner(c, job):
    runner = c.run("job", "show", job)["runner"]
    c.kill(next(node for node in c.nodes("west", "link") if node["name"] == runner))
    time.sleep(5)
    heal(c, job)


def salvage(c, _job):
    c.run("salvage", "west:shop", "--force")


def trial(event):
    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "10ms") as c, ThreadPoolExecutor() as pool:
        make(c, mib=16)
        c.run("link", "cap", "east", "west", "500kbit")
        c.run("move", "east:shop", "west", "--disks-only")
        get(c, "west:shop")
        c.dev("link", "cut")
        put(c, "west:shop", BEFORE)
        for mib in range(3, 16, 4):
            put(c, "west:shop", b"s" * 512, mib * MIB + MIB // 2)

        asked = pool.submit(attempt, c, "snapshot", "west:shop@safe")
        (job,) = need(
            lambda: [it["job"] for it in jobs(c, "west") if it["kind"] == "snapshot"], 20, "the job"
        )
        time.sleep(5)
        need(lambda: not asked.done(), 0, "the snapshot to wait")
        put(c, "west:shop", AFTER)
        event(c, job)

        if error := asked.result()[1]:
            return True, f"{event.__name__}: the snapshot failed, and claimed nothing: {error}"
        c.run("launch", "west:shop@safe", "--as", "twin", "--disks-only")
        held = get(c, "west:twin")
        return held == BEFORE, f"{event.__name__}: the snapshot holds {held.rstrip(b'.')[:40]}"


def check():
    with ThreadPoolExecutor() as pool:
        results = list(pool.map(trial, [heal] if CONTROL else [kill_runner, salvage]))
    return all(is_right for is_right, _ in results), "; ".join(saw for _, saw in results)


conclude(check)
