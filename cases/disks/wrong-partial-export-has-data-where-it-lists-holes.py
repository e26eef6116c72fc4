"""`export --partial` writes zeros in each range that it lists as missing.

A flock is salvaged at west, written there, and moved on to north, which has those bytes in another flock already.
It is salvaged again before all of its mask has come. In the control the second move ends first."""

import os
import time

from chained_sites import chain
from salvaged import BLOCK, MIB, connect
from sites_by_hand import Sites, main
from verdict import need

SIZE = 160 * MIB


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    chain(s, "east", "west", "north")
    image = b"".join(os.urandom(16 * BLOCK).ljust(MIB, b"\0") for _ in range(SIZE // MIB))
    s.load("east", "shop", {"a": image})
    s.run("launch", "east:shop", "--disks-only")
    s.run("link", "cap", "east", "west", "8kbit")
    s.run("move", "east:shop", "west")
    s.stop("east1")
    need(lambda: s.run("salvage", "west:shop", "--force")["incomplete"], 30, "holes")
    written = bytearray(SIZE)
    with connect(s, "west:shop") as disk:
        for at in range(MIB // 2, SIZE - MIB, 4 * MIB + BLOCK):
            written[at : at + BLOCK // 2 + at // MIB] = os.urandom(BLOCK // 2 + at // MIB)
            disk.write(at, written[at : at + BLOCK // 2 + at // MIB])
    s.load("north", "other", {"a": bytes(written)})

    s.run("link", "cap", "west", "north", "off" if control else "8kbit")
    s.load("west", "filler", {"a": os.urandom(4 * MIB)})
    s.run("copy", "west:filler@one", "north", "--detach")
    time.sleep(3)
    job = s.run("move", "west:shop", "north")["job"]
    with connect(s, "north:shop") as disk:
        disk.read(MIB // 2, 512)
    if control:
        s.run("job", "wait", job)
    s.stop("west1")
    s.run("salvage", "north:shop", "--force")
    holes = s.run("export", "north:shop", "out", "--partial")["missing"]
    exported = (s.home / "out/a/root.raw").read_bytes()
    parts = [exported[hole["offset"] : hole["offset"] + hole["length"]] for hole in holes]
    count = sum(len(part) - part.count(0) for part in parts)
    return not count, f"{count} of the bytes that are listed as missing are not zeros"


main(trial)
