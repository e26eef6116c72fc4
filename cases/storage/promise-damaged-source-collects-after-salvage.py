"""A source that has lost a chunk of what it sent gives the rest, and then frees it, though a hole stays."""

import os
from contextlib import closing

from lose_chunks import lose_blocks
from salvaged import BLOCK, MIB, judge
from sites_by_hand import Sites
from verdict import until

SIZE = 12 * MIB


def trial() -> str:
    with closing(Sites()) as s:
        image = os.urandom(SIZE)
        s.found_pair()
        s.load("east", "shop", {"a": image})
        s.run("link", "cap", "east", "west", "200kbit")
        s.run("move", "east:shop", "west", "--disks-only")
        s.run("rm", "east:shop", "--yes")
        s.stop("e1")
        lose_blocks(s, ["e1"], image[SIZE - MIB :][:BLOCK])
        s.run("salvage", "west:shop", "--force")
        s.start("e1")
        assert until(lambda: s.attempt("link", "cap", "east", "west", "off")[0], 60)

        def is_freed() -> bool:
            return s.attempt("gc", "east")[0] and s.status("east")["stored_bytes"] < MIB

        assert until(is_freed, 90, 1), "east keeps what can fill no more"
        left = s.run("show", "west:shop")["missing_bytes"]
        assert 0 < left < MIB // 4, f"{left} bytes are missing"
        return f"east is empty, and west lacks only {left} bytes"


judge(trial)
