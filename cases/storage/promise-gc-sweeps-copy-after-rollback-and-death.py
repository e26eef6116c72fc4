# Takes 2 minutes
"""Collection keeps the chunks of a stalled copy, also if one node with its map is down and the other was rolled back."""

import os
import shutil

from one_page_copy import copy_a_part, freed_by_cycles, has_page, pair_and_probe
from sites_by_hand import main
from verdict import need

STORES = [f"s{n}" for n in range(1, 7)]


def trial(s, control):  # In the control no disk is rolled back.
    s.site("east", {"e": "catalog,link,storage"})
    s.found("west", "w", "catalog,link")
    for name in STORES:
        s.join("west", name, "storage")
    s.settle("west")
    pair_and_probe(s)
    dead, rolled_back, late = [name for name in STORES if has_page(s, name)]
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
    copy_a_part(s, before)
    s.stop("e", dead, rolled_back)
    if not control:
        shutil.rmtree(data)
        old.rename(data)
    s.start(rolled_back), s.start(late)
    need(lambda: sum(not n["up"] for n in s.status("west")["nodes"]) == 1, 60, "the restarts")
    freed = freed_by_cycles(s)
    return not freed, f"with nothing deleted, cycles freed {freed} bytes"


main(trial)
