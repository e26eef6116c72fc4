"""Once a move has resumed after its destination's restart, no guest's read waits for 10 s beside a link that works.

The disk repeats some of its blocks nearby. In the control it repeats none. A second reader shows that the link
and the machine were at work meanwhile."""

import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import cluster
from nbd import Disk
from verdict import CONTROL, conclude, need

BLOCK, BLOCKS, READ_BLOCKS = 4096, 1 << 16, 256
WAIT_MAX_S, OTHER_READS_MIN = 10, 15
TRIES = 3


def attempt() -> tuple[bool, str]:
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--link", "10mbit") as c:
        blocks: list[bytes] = []
        for _ in range(BLOCKS):
            repeats = blocks and not CONTROL and random.random() < 0.3
            new = os.urandom(300).ljust(BLOCK, b"x")
            blocks.append(random.choice(blocks[-24:]) if repeats else new)
        (image := c.scratch / "a.raw").write_bytes(b"".join(blocks))
        c.load("east", "f", {"v": {"a": image}}, "s")
        c.run("move", "east:f", "west", "--disks-only")
        (node,) = c.nodes("west", "link")
        need(lambda: c.link_bytes() > 3e6, 120, "the bulk to flow")
        c.kill(node)
        c.dev("start", node["name"])
        before = c.link_bytes()
        need(lambda: c.link_bytes() > before + 3e5, 120, "the move to resume")
        (uri,) = c.disks("west:f")

        def scan() -> list[tuple[float, float]]:
            disk, reads = Disk(uri), []
            for at in range(0, BLOCKS, READ_BLOCKS):
                began = time.monotonic()
                read = disk.read(at * BLOCK, READ_BLOCKS * BLOCK)
                reads.append((began, time.monotonic()))
                assert read == b"".join(blocks[at : at + READ_BLOCKS]), "wrong bytes"
            return reads

        with ThreadPoolExecutor() as pool:
            scanning, other, answered = pool.submit(scan), Disk(uri), []
            while not scanning.done():
                other.read(random.randrange(BLOCKS // 2, BLOCKS) * BLOCK, BLOCK)
                answered.append(time.monotonic())
                time.sleep(0.1)
        began, ended = max(scanning.result(), key=lambda read: read[1] - read[0])
        others = sum(began < at < ended for at in answered)
        saw = f"the slowest read took {ended - began:.1f} s, while {others} others were answered"
        return ended - began < WAIT_MAX_S or others < OTHER_READS_MIN, saw


def check() -> tuple[bool, str]:
    for _ in range(TRIES):
        is_right, saw = attempt()
        if not is_right:
            break
    return is_right, saw


conclude(check)
