# Takes 3 minutes
"""With one node down, collection works beside a stalled copy, also if a full node has restarted since it filled.

In the control another node restarts."""

import os
import time

from sites_by_hand import main
from verdict import need


def trial(s, control):
    def node(name):
        return next(it for it in s.status("west")["nodes"] if it["name"] == name)

    s.site("east", {"e": "catalog,link,storage"})
    s.found("west", "w", "catalog,link")
    for n in range(1, 6):
        s.join("west", f"s{n}", "storage", more=["--capacity", "32MiB"] if n == 2 else [])
    s.settle("west")
    s.run("site", "pair", "east", "west")
    s.load("east", "f", {f"vm{n}": os.urandom(4 << 20) for n in range(8)})
    s.load("west", "gone", {"vm": os.urandom(16 << 20)})
    s.settle("west")
    s.load("west", "big", {"vm": os.urandom(48 << 20)})
    need(lambda: node("s2")["free_bytes"] < 8 << 20, 30, "s2 to fill")
    name = "s3" if control else "s2"
    s.stop(name), s.start(name)
    time.sleep(30)
    s.run("rm", "west:gone", "--yes")
    s.run("link", "cap", "east", "west", "100kbit")
    s.run("copy", "east:f@one", "west", "--detach")
    need(lambda: s.run("job", "ls", "west")["jobs"], 20, "the offer", pause=0.05)
    s.stop("e", "s4")  # To the destination the first is a cut link.
    time.sleep(6)
    worked, said = s.attempt("gc", "west", timeout=150)
    return worked, f"s2 is catching up: {node('s2')['catching_up']}; gc: {said}"


main(trial)
