"""A salvage after a move gives up the unchanged blocks of a flock that came from a template which both sites have.

In the control the flock is a clone of the template's snapshot, and loses only the blocks that it wrote."""

import os
import random
from contextlib import closing

from cluster import cluster, noise, uris
from nbd import Disk
from verdict import CONTROL, conclude, need

BLOCK, DISK_MIB, WRITES = 4096, 24, 600


def check() -> tuple[bool, str]:
    with cluster("--nodes", 1, "--hosts", 1, "--link-nodes", 1, "--rtt", "10ms") as c:
        c.load("east", "base", {"a": {"d": noise(c.scratch / "d.raw", DISK_MIB)}}, "clean")
        c.run("copy", "east:base@clean", "west")
        for site in "east", "west":
            c.run("template", "publish", f"{site}:base@clean", "linux")
        how = ("east:base@clean", "--as", "f") if CONTROL else ("east:f", "--template", "linux")
        with closing(Disk(uris(c.run("launch", *how, "--disks-only"))["a", "d"])) as disk:
            for block in random.Random(1).sample(range(DISK_MIB * 256), WRITES):
                disk.write(block * BLOCK, os.urandom(BLOCK))
            disk.flush()
        c.dev("link", "set", "--link", "1mbit")
        c.run("move", "east:f", "west", "--disks-only")
        c.dev("link", "cut")
        c.run("salvage", "west:f", "--force")
        missing = c.run("show", "west:f")["missing_bytes"]
        need(lambda: missing, 0, "the source to be lost before all had crossed")
        return missing <= WRITES * BLOCK, f"{missing} bytes are holes, and {WRITES * BLOCK} changed"


conclude(check)
