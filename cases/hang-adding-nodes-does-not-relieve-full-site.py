# Expected to fail: see the known issues in the README.
"""Adding storage nodes to a full site frees room on the old ones, so that a move which stalled there finishes."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import nbd
from cluster import noise, uris
from storage_site import StorageSites, main
from verdict import (
    SetUpFailed,
    need,
)

CAPACITY = ("--capacity", "64MiB")  # five such nodes hold 93 MiB of data, and seven 130


def once(s, control):
    s.found("east", "e1", "catalog,link,storage,host", more=CAPACITY)
    for n in range(2, 6):
        s.join("east", f"e{n}", "storage", more=CAPACITY)
    s.found("west", "w1", "catalog,link,storage,host")
    s.settle("east")
    s.settle("west")
    s.run("site", "pair", "east", "west")
    with open(s.home / "empty.raw", "wb") as empty:
        empty.truncate(64 << 20)
    if not (
        s.try_import("guest", s.home / "empty.raw")[0]
        and s.try_import("a", noise(s.home / "a.raw", 80), site="west")[0]
    ):
        raise SetUpFailed("an import failed")
    disk = nbd.Disk(*uris(s.run("launch", "east:guest", "--disks-only")).values())

    def add_nodes():
        for name in ("n1", "n2"):
            s.join("east", name, "storage", more=CAPACITY)

    # The move fits when it starts. A guest then takes some of its room, which the manual allows.
    s.run("link", "cap", "east", "west", "8mbit")
    s.run("launch", "west:a", "--disks-only")
    job = s.run("move", "west:a", "east", "--disks-only", "--force")["job"]
    need(lambda: s.run("status", "east")["stored_bytes"] > 1 << 20, 40, "the move to start")
    for mib in range(20):
        disk.write(mib << 20, os.urandom(1 << 20))
    disk.close()
    s.run("stop", "east:guest", "--force")
    if control:  # the same nodes are added, but before the site is full
        add_nodes()
        s.settle("east")
    s.run("link", "cap", "east", "west", "off")
    if not control:
        need(
            lambda: "full" in str(s.run("job", "show", job)), 60, "the move to stall on a full site"
        )
        for _ in range(3):
            s.run("gc", "east")
        time.sleep(3)
        add_nodes()

    end = time.monotonic() + 50
    while not s.attempt("job", "wait", job, "--timeout", "8s")[0]:
        s.attempt("gc", "east")
        if s.run("job", "show", job)["state"] == "failed":
            raise SetUpFailed("the move failed")
        if time.monotonic() > end:
            status = s.run("status", "east")
            nodes = {
                n["name"]: (n["free_bytes"] >> 20, n["moving_partitions"]) for n in status["nodes"]
            }
            return False, (
                f"50 s after two nodes were added, with gc every 8 s, the move is {s.run('job', 'show', job)['state']}; "
                f"rebalancing={status['rebalancing']}; (free MiB, partitions to delete)={nodes}"
            )
    return True, "the move finished"


def test(_, control):
    """Which node lacks which chunk is chance, and about one full site in three is stuck. So it tries several."""

    def one(_):
        with closing(StorageSites()) as s:
            return once(s, control)

    end, results = time.monotonic() + 70, []
    while not results or (
        not control and time.monotonic() < end and all(right for right, _ in results)
    ):
        with ThreadPoolExecutor() as pool:
            results += pool.map(one, range(1 if control else 4))
    stuck = [saw for right, saw in results if not right]
    return not stuck, f"{len(stuck)} of {len(results)} sites are stuck" + "".join(
        f": {saw}" for saw in stuck[:1]
    )


main(test)
