"""After `move` returns, only changed blocks become holes, also if more of the map has changed than one reply carries.

Every second block of the disk is zeros, so each leaf is long. An update changes one block under each, and the flock moves
with a deadline that leaves no time for a round. In the control the update changes only the first few."""

import os
from pathlib import Path

from cluster import cluster
from salvaged import BLOCK, MIB
from verdict import CONTROL, conclude

SPAN, SPANS = 4 * MIB, 560
CHANGED = range(8 if CONTROL else SPANS)


def write(image: Path, offsets: range, data: bytes | None = None) -> None:
    with open(image, "r+b") as file:
        for offset in offsets:
            os.pwrite(file.fileno(), data or os.urandom(BLOCK), offset)


def check() -> tuple[bool, str]:
    with cluster("--nodes", 1, "--hosts", 1, "--link-nodes", 1, "--rtt", "10ms") as c:
        image = c.scratch / "image"
        image.touch()
        write(image, range(BLOCK, SPANS * SPAN, 2 * BLOCK), os.urandom(BLOCK))
        c.load("east", "f", {"a": {"d": image}}, "base")
        c.run("copy", "east:f@base", "west")
        write(image, range(BLOCK, len(CHANGED) * SPAN, SPAN))
        c.load("east", "f", {"a": {"d": image}}, "updated")
        image.unlink()
        c.run("launch", "east:f", "--disks-only")
        c.dev("link", "set", "--rtt", "200ms", "--link", "1mbit")
        c.run("move", "east:f", "west", "--force", "--within", "1s", timeout=300)
        c.dev("link", "cut")
        c.works("salvage", "west:f", "--force", timeout=300)  # It is refused if all has come.
        missing, changed = c.run("show", "west:f")["missing_bytes"], len(CHANGED) * BLOCK
        return missing <= changed, f"{missing} bytes are holes, and {changed} changed"


conclude(check)
