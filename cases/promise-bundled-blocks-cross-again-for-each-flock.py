# Expected to fail: see the README's known issues.
"""Blocks that the destination holds, at the same places of a like disk, do not cross again.

Two flocks of one base get the same scattered update, whose blocks each guest writes in an order of its
own. Their disks end up equal, and are copied one after the other.
The control's runs are of five blocks, too long for a bundle."""

import os
import random
import time

from cluster import cluster
from salvaged import BLOCK, MIB, connect
from verdict import CONTROL, conclude

SIZE, STRIDE, SHARED_BLOCKS = 512 * MIB, 8 * BLOCK, 2000


def check():
    run = 5 if CONTROL else 1
    with cluster("--nodes", 3, "--hosts", 1, "--link", "10gbit") as c:
        (image := c.scratch / "base.raw").write_bytes(os.urandom(MIB))
        os.truncate(image, SIZE)
        places = random.sample(range(0, SIZE, STRIDE), SHARED_BLOCKS // run)
        update = [(place, os.urandom(run * BLOCK)) for place in places]
        for flock in "one", "two":
            c.load("east", flock, {"a": {"d": image}}, "base")
            c.run("copy", f"east:{flock}@base", "west")
            c.run("launch", f"east:{flock}", "--disks-only")
            with connect(c, f"east:{flock}") as disk:
                for write in random.sample(update, len(update)):
                    disk.write(*write)
                    time.sleep(0.001)
                disk.flush()
            before = c.link_bytes()
            c.run("copy", f"east:{flock}", "west")
        share = (c.link_bytes() - before) / (SHARED_BLOCKS * BLOCK)
        return (
            share < 0.25,
            f"the second copy sent {share:.0%} of an update that west held, on an equal disk",
        )


conclude(check)
