# Takes 2 minutes
"""Collection keeps the chunks of a stalled copy, also if one node with its map is down and the other was rolled back."""

import os
import re
import shutil

from sites_by_hand import main
from verdict import need

STORES = [f"s{n}" for n in range(1, 7)]


def pages(s, name):
    packs = b"".join(p.read_bytes() for p in (s.home / name).glob("data/store/packs/*"))
    return {it for it in re.findall(rb"FSP1...\x01(.{32})", packs, re.S) if it[31] & 1}


def trial(s, control):  # In the control no disk is rolled back.
    s.site("east", {"e": "catalog,link,storage"})
    s.found("west", "w", "catalog,link")
    for name in STORES:
        s.join("west", name, "storage")
    s.settle("west")
    s.run("site", "pair", "east", "west")
    image = {"vm": os.urandom(4 << 20)}  # Its map is one page.
    s.load("east", "f", image)
    s.load("west", "probe", image)
    s.settle("west")
    dead, rolled_back, late = [name for name in STORES if pages(s, name)]
    s.load("west", "other", {"vm": os.urandom(4 << 20)})  # So that no node is empty.
    s.run("rm", "west:probe", "--yes")
    for _ in range(4):
        s.run("gc", "west")
    before = s.settle("west")["stored_bytes"]

    data, old = s.home / rolled_back / "data", s.home / "old"
    s.stop(rolled_back)
    shutil.copytree(data, old)
    s.start(rolled_back)
    s.settle("west")
    s.stop(late)
    s.run("link", "cap", "east", "west", "1mbit")
    s.run("copy", "east:f@one", "west", "--detach")
    need(lambda: s.status("west")["stored_bytes"] > before + (1 << 20), 90, "a part of the copy")
    s.stop("e", dead, rolled_back)
    if not control:
        shutil.rmtree(data)
        old.rename(data)
    s.start(rolled_back), s.start(late)
    need(lambda: sum(not n["up"] for n in s.status("west")["nodes"]) == 1, 60, "the restarts")
    freed = 0
    for _ in range(5):
        worked, report = s.attempt("gc", "west", timeout=300)
        if not worked:
            break
        freed += report["bytes_freed"]
    return not freed, f"with nothing deleted, cycles freed {freed} bytes"


main(trial)
