#!/usr/bin/env python3
"""An arriving flock is stopped with the link cut, so a job will finish the stop. An export just after the link heals must wait, and not fail.
Run: FLOCKSHIFT_BIN=... PYTHONPATH=cases/lib python3 THIS"""
import os, sys, time
from concurrent.futures import ThreadPoolExecutor
from cluster import cluster, noise
from nbd import Disk

with cluster("--nodes", 1, "--hosts", 1, "--link-nodes", 1, "--rtt", "20ms") as c, ThreadPoolExecutor(12) as pool:
    names = [f"f{n}" for n in range(12)]
    c.run("link", "cap", "east", "west", "100kbit")
    for f in names:
        c.load("east", f, {"a": {"root": noise(c.scratch / f"{f}.raw", 8)}}, "one")
        c.run("launch", f"east:{f}", "--disks-only")
    list(pool.map(lambda f: c.run("move", f"east:{f}", "west"), names))
    for f in names:
        disk = Disk(c.disks(f"west:{f}")[0]); disk.write(100, b"part"); disk.flush(); disk.close()
    c.dev("link", "cut")
    print([it.get("finishing_job") for it in pool.map(lambda f: c.run("stop", f"west:{f}"), names)])
    c.dev("link", "heal"); c.run("link", "cap", "east", "west", "off")
    def export(n, f):
        time.sleep(n * 0.02)
        return c.works("export", f"west:{f}", c.scratch / f"out-{f}", timeout=150)
    exports = [pool.submit(export, n, f) for n, f in enumerate(names)]
    failed = sum(not it.result() for it in exports)
print(f"{failed} of {len(names)} exports failed")
sys.exit(bool(failed))
