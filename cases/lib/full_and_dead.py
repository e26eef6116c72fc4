"""A site west with five storage nodes, 16 MiB of garbage, and a copy that has stalled on its way in."""

import os
import time

from verdict import need


def node(s, name: str) -> dict:
    return next(it for it in s.status("west")["nodes"] if it["name"] == name)


def fill_s2(s) -> None:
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
    # It refuses batches that do not fit, so it need not fill to the last chunk.
    need(lambda: node(s, "s2")["free_bytes"] < 8 << 20, 30, "s2 to fill")


def stall_copy_and_kill_s4(s) -> None:
    s.run("rm", "west:gone", "--yes")
    s.run("link", "cap", "east", "west", "100kbit")
    s.run("copy", "east:f@one", "west", "--detach")
    need(lambda: s.run("job", "ls", "west")["jobs"], 20, "the offer", pause=0.05)
    s.stop("e", "s4")  # To the destination the first is a cut link.
    time.sleep(6)
