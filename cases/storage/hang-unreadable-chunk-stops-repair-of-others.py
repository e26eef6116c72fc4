# Takes 2 minutes
"""A node that was away gets its copies of other chunks, also if one that it missed can be read nowhere.

Needs cc."""

import os
import signal

import bad_sectors
from sites_by_hand import main
from verdict import need, until

STORES = ["s1", "s2", "s3"]


def trial(s, control):  # In the control every copy can be read.
    sectors = bad_sectors.found(s, STORES)
    s.signal("s3", signal.SIGSTOP)
    s.stop("c"), s.start("c")  # So that no write waits in a socket of that node.
    need(lambda: sum(not n["up"] for n in s.status("east")["nodes"]) == 1, 60, "s3 to be down")
    image = os.urandom(1 << 20)
    s.load("east", "bad", {"vm": image})
    s.load("east", "good", {"vm": os.urandom(200 << 20)})  # More chunks than one offer holds.
    places = bad_sectors.places_of(s, STORES, image[:64])
    if not control:
        bad_sectors.spoil(sectors, places)
    s.stop("c"), s.start("c")
    s.signal("s3", signal.SIGCONT)

    def lacking():
        chunks = {node["name"]: node["chunks"] for node in s.status("east")["nodes"]}
        return chunks["s1"] - chunks["s3"] if chunks["s1"] else None

    is_repaired = until(lambda: lacking() in (0, 1), 90, 1)
    return bool(is_repaired), f"s3 lacks {lacking()} chunks"


main(trial)
