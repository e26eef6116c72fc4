"""Timed reads of blocks that have yet to arrive."""

import os
import time

from cluster import uris
from nbd import Disk

MIB = 1 << 20


def arriving_disk(s) -> tuple[Disk, bytes]:
    """Pairs east with west, and moves a disk over a slow link. Returns it with its content."""
    s.run("site", "pair", "east", "west")
    image = os.urandom(48 * MIB)
    s.load("east", "f", {"a": image})
    s.run("link", "cap", "east", "west", "1mbit")
    (uri,) = uris(s.run("move", "east:f", "west", "--disks-only")).values()
    disk = Disk(uri, timeout=60)
    disk.read(0, 4096)
    return disk, image


def are_reads_prompt(disk: Disk, image: bytes, stall_s: float) -> tuple[bool, str]:
    """One read may stall, while a fault is being noticed."""
    stalls, worst = [], 0.0
    for count, offset in enumerate(range(47 * MIB, 7 * MIB, -MIB), 1):
        began = time.monotonic()
        try:
            if disk.read(offset, 4096) != image[offset : offset + 4096]:
                return False, "WRONG BYTES"
        except TimeoutError:
            return False, f"read {count} had no answer in 60 s"
        took = time.monotonic() - began
        worst = max(worst, took)
        stalls += [f"{took:.0f} s"] * (took > stall_s)
        if len(stalls) == 2:
            return False, f"of {count} reads, two took {' and '.join(stalls)}"
    return True, f"the slowest read took {worst:.2f} s"
