"""A quota never refuses `rm`, also of the round that a `move --when complete` is bringing."""

import os
import threading
from concurrent.futures import ThreadPoolExecutor

from cluster import cluster
from two_sites import attempt, make, put, snapshots
from verdict import CONTROL, conclude, wait_for


def scenario():
    with cluster("--nodes", 3, "--hosts", 1, "--link", "10mbit") as c:
        make(c, mib=2)
        c.run("launch", "east:shop", "--disks-only")
        c.run("project", "set", "west", "default", "--snapshots", 100 if CONTROL else 1)
        over = threading.Event()

        def write():
            while not over.wait(0.1):
                put(c, "east:shop", os.urandom(2 << 20))

        def is_in_third_round():
            return len(snapshots(c, "west:shop")) >= 2 and snapshots(c, "west:shop", "arriving")

        with ThreadPoolExecutor() as pool:
            try:
                pool.submit(write)
                flags = "--when", "complete", "--max-pause", "100ms", "--detach"
                c.run("move", "east:shop", "west", *flags)
                wait_for("the third round", is_in_third_round)
                c.dev("link", "cut")
            finally:
                over.set()
        name = wait_for("an arriving round", is_in_third_round, 5)[0]
        _, error = attempt(c, "rm", f"west:shop@{name}", "--yes")
        return not error, f"`rm` was refused: {error}" if error else "`rm` worked"


conclude(scenario)
