# Expected to fail: Blocks that the destination holds in another order cross again, unless they are in one of four disks of like size that the source holds too.
"""Blocks that the destination holds in another order do not cross, even if the source lacks the disk that has them.

In the control both sites have that disk."""

import os
import random

from cluster import cluster
from verdict import CONTROL, conclude

BLOCKS = [os.urandom(4096) for _ in range(2048)]


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--link", "200mbit") as c:
        held, new = c.scratch / "held.raw", c.scratch / "new.raw"
        held.write_bytes(b"".join(BLOCKS))
        new.write_bytes(b"".join(random.sample(BLOCKS, len(BLOCKS))))
        for site in ("west", "east") if CONTROL else ("west",):
            c.load(site, f"held-{site}", {"v": {"a": held}}, "s")
        c.load("east", "new", {"v": {"a": new}}, "s")
        before = c.link_bytes()
        c.run("copy", "east:new@s", "west")
        share = (c.link_bytes() - before) / new.stat().st_size
        return share < 0.15, f"{share:.0%} of a disk crossed whose every block the destination held"


conclude(check)
