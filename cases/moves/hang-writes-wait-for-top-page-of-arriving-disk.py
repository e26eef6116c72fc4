"""A moved disk goes on taking writes while its source is down, also if the top page of its map has not come.

In the control a read has brought that page."""

import os

from salvaged import BLOCK, MIB, connect
from sites_by_hand import Sites, main

SIZE = 96 * MIB


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.found_pair()
    s.run("link", "cap", "east", "west", "8kbit")
    s.load("east", "other", {"a": os.urandom(MIB)})
    s.load("east", "shop", {"a": os.urandom(MIB).ljust(SIZE, b"\0")})
    s.run("copy", "east:other@one", "west", "--detach")
    s.run("move", "east:shop", "west", "--disks-only")
    with connect(s, "west:shop") as disk:
        if control:
            disk.read(SIZE - BLOCK, BLOCK)
        s.stop("e1")
        data = os.urandom(MIB)
        for at in range(0, SIZE, MIB):
            try:
                disk.write(at, data)
            except TimeoutError:
                return False, f"a write waited for 20 s, after {at // MIB} MiB"
    return True, "every write was taken"


main(trial)
