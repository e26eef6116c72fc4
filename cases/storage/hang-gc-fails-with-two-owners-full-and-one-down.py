# Takes 3 minutes
"""With one node down, collection works beside a stalled copy, also if two others have been full since a restart. Needs root.

In the control only one is full."""

import os
import time

from sites_by_hand import main
from small_disks import fill_up, own_disk, unmounting
from verdict import enter_namespace, need


def trial(s, control):
    first, second = (own_disk(s, name, 192) for name in ("s1", "s2"))
    s.site("east", {"e": "catalog,link,storage"})
    s.site("west", {"w": "catalog,link", **{f"s{n}": "storage" for n in range(1, 5)}})
    s.run("site", "pair", "east", "west")
    s.load("east", "f", {f"vm{n}": os.urandom(2 << 20) for n in range(32)})
    s.run("link", "cap", "east", "west", "100kbit")
    s.run("copy", "east:f@one", "west", "--detach")
    need(lambda: s.run("job", "ls", "west")["jobs"], 20, "the offer", pause=0.05)
    s.stop("e")
    fill_up(first)
    s.load("west", "missed", {"vm": os.urandom(4 << 20)})
    if not control:
        fill_up(second)
    s.stop("s3"), s.start("s3")
    time.sleep(30)
    s.stop("s4")
    time.sleep(6)
    worked, said = s.attempt("gc", "west", timeout=150)
    return worked, f"gc: {said}"


enter_namespace(own_network=False)
main(unmounting(trial))
