"""A source that has lost one block keeps the rest until the holes that were passed on are filled.

East sends a flock, deletes it and goes down. West salvages it, moves it on to north and deletes it. East
returns with one block spoilt, and collects while the holes fill over a slow link. The control spoils none."""

import os
import time
from contextlib import closing

from chained_sites import chain
from lose_chunks import lose_by_hand
from salvaged import MIB
from sites_by_hand import Sites
from verdict import CONTROL, conclude, need, until

SIZE, SPOILT = 12 * MIB, 11 * MIB + 100


def check() -> tuple[bool, str]:
    with closing(Sites()) as s:
        image = os.urandom(SIZE)
        chain(s, "east", "west", "north")
        s.load("east", "shop", {"a": image})
        s.run("launch", "east:shop", "--disks-only")
        s.run("link", "cap", "east", "west", "500kbit")
        s.run("move", "east:shop", "west")
        s.run("rm", "east:shop", "--yes")
        s.stop("east1")
        s.run("salvage", "west:shop", "--force")
        s.run("job", "wait", s.run("move", "west:shop", "north")["job"])
        s.run("rm", "west:shop", "--yes")

        s.start("east1")
        need(lambda: s.status("east"), 60, "east's return")
        if not CONTROL:
            lose_by_hand(s, image[SPOILT : SPOILT + 64])
        for _ in range(15):
            s.attempt("gc", "east")
            time.sleep(1)
        kept = s.status("east")["stored_bytes"]
        need(lambda: s.attempt("link", "cap", "east", "west", "off")[0], 60, "the cap to go")

        def missing() -> int:
            return s.run("show", "north:shop")["missing_bytes"]

        is_filled = bool(until(lambda: missing() < MIB, 60, 1))
        return is_filled, f"east kept {kept} bytes, and north lacks {missing()} of {SIZE}"


conclude(check)
