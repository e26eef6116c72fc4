"""Measures moves on a long link: the time until `move` returns, the downtime and the job's bytes.

PYTHONPATH=cases/lib FLOCKSHIFT_BIN=PROGRAM python3 journal/maps-before-a-hand-over.py [RTT_MS]"""

import os
import random
import statistics
import sys
import time
from contextlib import closing

from cluster import Cluster, cluster, noise
from nbd import Disk

BLOCK, MIB, DISK_MIB, RUNS = 4096, 1 << 20, 16, 5
RTT_MS = int(sys.argv[1]) if sys.argv[1:] else 500


def move(c: Cluster, flock: str, to: str, writes: int) -> tuple[float, float, int]:
    with closing(Disk(c.disks(flock)[0])) as disk:
        for block in random.sample(range(DISK_MIB * MIB // BLOCK), writes):
            disk.write(block * BLOCK, os.urandom(BLOCK))
        disk.flush()
    began = time.monotonic()
    job = c.run("move", flock, to)["job"]
    took = time.monotonic() - began
    ended = c.run("job", "wait", job)
    return took, ended["downtime_s"], ended["link_bytes"]


with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--rtt", f"{RTT_MS}ms") as c:
    seen: dict[str, list[tuple[float, float, int]]] = {}
    for n in range(RUNS):
        c.load("east", f"f{n}", {"a": {"root": noise(c.scratch / "a.raw", DISK_MIB)}}, "one")
        c.run("launch", f"east:f{n}", "--disks-only")
        seen.setdefault("first", []).append(move(c, f"east:f{n}", "west", 40))
        seen.setdefault("repeat, 40 writes", []).append(move(c, f"west:f{n}", "east", 40))
        seen.setdefault("repeat, 1,000 writes", []).append(move(c, f"east:f{n}", "west", 1000))
        seen.setdefault("repeat, no write", []).append(move(c, f"west:f{n}", "east", 0))
    for kind, runs in seen.items():
        took, down, sent = map(statistics.median, zip(*runs, strict=True))
        print(f"{kind}: {took * 1000 / RTT_MS:.2f} round trips, down {down:.2f} s, {sent} bytes")
