"""Mending an arriving flock from a third site obeys the cap on that link, since no guest is reading.

In the control the flock has arrived before it loses the same chunks, so that a survey mends it."""

import os
import time

from lose_chunks import lose_blocks
from partitioned_sites import ALL
from sites_by_hand import main
from verdict import need

MIB = 1 << 20
CAP_BITS_PER_S = 5e5


def trial(s, control):
    image = os.urandom(16 * MIB)
    s.found_pair()
    s.site("north", {"n1": ALL})
    s.run("site", "pair", "west", "north")
    s.load("east", "shop", {"a": image})
    s.load("north", "twin", {"a": image})
    s.run("link", "cap", "north", "west", "500kbit")
    s.run("link", "cap", "east", "west", "16mbit")
    if control:
        move = s.run("move", "east:shop", "west", "--disks-only")
        s.run("job", "wait", move["job"])
    lose_blocks(s, ["e1", "w1"], image[13 * MIB :])
    began = time.monotonic()
    if control:
        s.attempt("verify", "west:shop")
    else:
        move = s.run("move", "east:shop", "west", "--disks-only")
    need(lambda: s.run("job", "show", move["job"])["state"] == "done", 90, "the move")
    need(lambda: s.run("verify", "west:shop"), 90, "the mending", 1)
    took, least = time.monotonic() - began, 3 * MIB * 8 / CAP_BITS_PER_S
    return (
        took > 0.7 * least,
        f"3 MiB came from north within {took:.0f} s, and take {least:.0f} s at the cap",
    )


main(trial)
