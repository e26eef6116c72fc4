"""A snapshot of an arriving flock captures its state at once, or fails, also if one of its VMs was stopped.

The link is cut, and VM b has written a sector of a block that has not arrived. Its `stop` waits, and is
cancelled. A snapshot is asked for, and later VM a overwrites a block. In one trial another snapshot came
first, and in the other the flock is then salvaged. The control does not stop b."""

import time
from concurrent.futures import ThreadPoolExecutor

from cluster import cluster
from salvaged import MIB
from two_sites import attempt, block, get, jobs, make, put
from verdict import CONTROL, conclude, need

BEFORE, AFTER = block("before the snapshot"), block("long after the snapshot")


def trial(event: str) -> tuple[bool, str]:
    with ThreadPoolExecutor() as pool, cluster("--nodes", 3, "--hosts", 1, "--rtt", "10ms") as c:
        make(c, mib=12, vms=("a", "b"))
        c.run("link", "cap", "east", "west", "500kbit")
        c.run("move", "east:shop", "west", "--disks-only")
        for vm in "ab":
            get(c, "west:shop", vm=vm)
        c.dev("link", "cut")
        put(c, "west:shop", BEFORE)
        put(c, "west:shop", b"s" * 512, 11 * MIB, vm="b")
        if not CONTROL:
            attempt(c, "stop", "west:shop", "--vm", "b", timeout=5)
            for job in jobs(c, "west"):
                if job["kind"] == "stop":
                    attempt(c, "job", "cancel", job["job"])

        if event == "second snapshot":
            pool.submit(attempt, c, "snapshot", "west:shop@first")
            time.sleep(3)
        asked = pool.submit(attempt, c, "snapshot", "west:shop@safe")
        time.sleep(10)
        put(c, "west:shop", AFTER)
        if event == "salvage":
            c.run("salvage", "west:shop", "--force")
        c.dev("link", "heal")
        need(lambda: c.works("link", "cap", "east", "west", "off"), 60, "the cap to go")

        if error := asked.result()[1]:
            return True, f"{event}: the snapshot failed, and claimed nothing: {error}"
        c.run("launch", "west:shop@safe", "--as", "twin", "--disks-only")
        held = get(c, "west:twin")
        return held == BEFORE, f"{event}: it holds {held.rstrip(b'.')[:40]}"


def check() -> tuple[bool, str]:
    results = [trial(event) for event in ("second snapshot", "salvage")]
    return all(is_right for is_right, _ in results), "; ".join(saw for _, saw in results)


conclude(check)
