"""A source that has lost one block keeps the rest until the other site has fetched it.

East sends a flock, deletes it and goes down. West salvages it, and then runs out of room. East returns with
one block spoilt, and collects. Then west deletes its other flocks. The control spoils no block."""

import os
import time
from contextlib import closing

from chained_sites import chain
from lose_chunks import lose_by_hand
from partitioned_sites import ALL
from salvaged import MIB
from sites_by_hand import Sites
from verdict import CONTROL, conclude, need, until

SIZE, SPOILT = 12 * MIB, 11 * MIB + 100


def check() -> tuple[bool, str]:
    with closing(Sites()) as s:
        image = os.urandom(SIZE)
        chain(s, "east")
        s.found("west", "west1", ALL, more=["--capacity", "32MiB"])
        s.settle("west")
        s.run("site", "pair", "east", "west")
        s.load("east", "shop", {"a": image})
        s.run("launch", "east:shop", "--disks-only")
        s.run("link", "cap", "east", "west", "500kbit")
        s.run("move", "east:shop", "west")
        s.run("rm", "east:shop", "--yes")
        s.stop("east1")
        s.run("salvage", "west:shop", "--force")
        for n in range(40):
            if not until(lambda n=n: [s.load("west", f"f{n}", {"a": os.urandom(MIB)})], 0):
                break

        s.start("east1")
        need(lambda: s.status("east"), 60, "east's return")
        if not CONTROL:
            lose_by_hand(s, image[SPOILT : SPOILT + 64])
        for _ in range(30):
            s.attempt("gc", "east")
            time.sleep(1)
        kept = s.status("east")["stored_bytes"]
        for filler in range(n):
            s.run("rm", f"west:f{filler}", "--yes")
        need(lambda: s.attempt("link", "cap", "east", "west", "off")[0], 60, "the cap to go")

        def missing() -> int:
            s.attempt("gc", "west")
            return s.run("show", "west:shop")["missing_bytes"]

        is_filled = bool(until(lambda: missing() < MIB, 45, 1))
        return is_filled, f"east kept {kept} bytes, and west lacks {missing()} of {SIZE}"


conclude(check)
