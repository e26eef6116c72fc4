"""A copy keeps to the link's cap, and sends no more than its disk, if the destination deletes another flock meanwhile.

Half of the new disk's blocks are in that flock, in another order. In the control it stays."""

import os
import random
import time

from cluster import cluster
from verdict import CONTROL, conclude, need

BLOCK, BLOCKS = 4096, 4096
CAP_BITS = 8_000_000


def check() -> tuple[bool, str]:
    with cluster("--nodes", 3, "--hosts", 1, "--link", "1gbit", "--rtt", "10ms") as c:
        old = [os.urandom(BLOCK) for _ in range(4 * BLOCKS)]
        new = random.sample(old, BLOCKS // 2) + [os.urandom(BLOCK) for _ in range(BLOCKS // 2)]
        random.shuffle(new)
        for name, blocks in ("old", old), ("new", new):
            (image := c.scratch / f"{name}.raw").write_bytes(b"".join(blocks))
            c.load("east", name, {"v": {"a": image}}, "s")
        c.run("copy", "east:old@s", "west")

        c.run("link", "cap", "east", "west", "1mbit")
        before = c.link_bytes()
        job = c.run("copy", "east:new@s", "west", "--detach")["job"]
        need(lambda: c.link_bytes() - before > 1 << 20, 120, "the copy to begin")
        c.run("link", "cap", "east", "west", "100kbit")
        if not CONTROL:
            c.run("rm", "west:old", "--yes")
        for _ in range(3):
            c.run("gc", "west")

        began, early = time.monotonic(), c.link_bytes()
        c.run("link", "cap", "east", "west", f"{CAP_BITS // 1000}kbit")
        c.run("job", "wait", job)
        crossed = c.link_bytes()
        of_cap = (crossed - early) * 8 / (time.monotonic() - began) / CAP_BITS
        of_disk = (crossed - before) / (BLOCKS * BLOCK)
        c.check("west:new@s", {"v": {"a": image}})
        saw = f"{of_disk:.2f} times the disk crossed, at {of_cap:.2f} times the cap"
        return of_disk < 1.3 and of_cap < 1.3, saw


conclude(check)
