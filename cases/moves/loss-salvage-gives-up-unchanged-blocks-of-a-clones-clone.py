"""A salvage gives up only blocks that changed, whatever the flock was made from.

Both sites hold `base@clean`. It is cloned, and the flock is a clone of that clone. In the control it is a clone of `base@clean`."""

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
        c.run("launch", "east:base@clean", "--as", "parent", "--disks-only")
        c.run("snapshot", "east:parent@same")
        origin = "east:base@clean" if CONTROL else "east:parent@same"
        c.run("launch", origin, "--as", "f", "--disks-only")
        with connect(c, "east:f") as disk:
            for at in CHANGED:
                truth[at * BLOCK : (at + 1) * BLOCK] = data = os.urandom(BLOCK)
                disk.write(at * BLOCK, data)
            disk.flush()
        c.dev("link", "set", "--link", "256kbit")
        c.run("move", "east:f", "west", "--disks-only")
        c.dev("link", "cut")
        c.run("salvage", "west:f", "--force")
        missing = check_export(c, "west:f", truth)
        need(lambda: missing, 0, "the source to be lost before all had crossed")
        holes = {at for start, end in missing for at in range(start // BLOCK, end // BLOCK)}
        unchanged = holes.difference(CHANGED)
        return not unchanged, f"{len(unchanged)} blocks that never changed are holes"


conclude(check)
