# Expected to fail: A salvage gives up unchanged blocks if the destination has deleted and collected the move's basis meanwhile.
"""After `move` returns, only blocks that changed become holes (docs/salvage.md).

While the flock arrives, the destination deletes the snapshot that it was cloned from, and runs `gc`. In the control it only runs `gc`."""

import os
import random

from cluster import cluster, noise
from salvaged import BLOCK, check_export, connect
from verdict import CONTROL, conclude, need

DISK_MIB = 24
CHANGED = random.Random(1).sample(range(DISK_MIB * 256), 600)


def check() -> tuple[bool, str]:
    with cluster("--nodes", 1, "--hosts", 1, "--link-nodes", 1, "--rtt", "10ms") as c:
        image = noise(c.scratch / "d.raw", DISK_MIB)
        truth = bytearray(image.read_bytes())
        c.load("east", "base", {"a": {"d": image}}, "clean")
        c.run("copy", "east:base@clean", "west")
        c.run("launch", "east:base@clean", "--as", "f", "--disks-only")
        with connect(c, "east:f") as disk:
            for at in CHANGED:
                truth[at * BLOCK : (at + 1) * BLOCK] = data = os.urandom(BLOCK)
                disk.write(at * BLOCK, data)
            disk.flush()
        c.dev("link", "set", "--link", "256kbit")
        c.run("move", "east:f", "west", "--disks-only")
        c.dev("link", "cut")
        if not CONTROL:
            c.run("rm", "west:base", "--yes")
        for _ in range(2):
            c.run("gc", "west")
        c.run("salvage", "west:f", "--force")
        missing = check_export(c, "west:f", truth)
        need(lambda: missing, 0, "the source to be lost before all had crossed")
        holes = {at for start, end in missing for at in range(start // BLOCK, end // BLOCK)}
        unchanged = holes.difference(CHANGED)
        return not unchanged, f"{len(unchanged)} blocks that never changed are holes"


conclude(check)
