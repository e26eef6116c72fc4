"""Importing the same image again, as `status` advises, mends an arriving flock whose source lost a chunk of an update.

In the control the flock has arrived before it loses that chunk."""

import os

from lose_chunks import lose_by_hand
from sites_by_hand import main
from verdict import need, until

AT = 7 << 20


def trial(s, control):
    image = bytearray(os.urandom(8 << 20))
    s.found_pair()
    s.load("east", "shop", {"a": image})
    image[AT : AT + 4096] = os.urandom(4096)
    s.load("east", "shop", {"a": image}, "two", "--update")
    s.run("link", "cap", "east", "west", "16mbit")
    needle = image[AT + 100 : AT + 200]
    if not control:
        lose_by_hand(s, needle)
    job = s.run("move", "east:shop", "west", "--disks-only")["job"]
    if control:
        s.run("job", "wait", job)
        lose_by_hand(s, needle)
        s.attempt("verify", "west:shop")
    need(lambda: s.status("west")["damaged"], 60, "the damage to be listed")

    s.load("west", "again", {"a": image})
    is_mended = until(lambda: not s.status("west")["damaged"], 40, 1)
    state = s.run("job", "show", job)["state"]
    return bool(is_mended), f"the move is {state}; {s.status('west')['problems']}"


main(trial)
