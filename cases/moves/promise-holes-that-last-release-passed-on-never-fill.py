"""Holes that 0.8.0 passed on to a third site fill after the upgrade, if every snapshot is kept.

West salvages a flock from east, and moves it whole to north, which is paired only with west. All are upgraded, north
last. Meanwhile west fills its own snapshots, and collects. In the control the upgrade comes first."""

import os
import time

from chained_sites import chain, pass_on
from salvaged import BLOCK, MIB, write
from sites_by_hand import Sites
from stored_sites import Facts, main
from verdict import need, until


def before(s: Sites) -> Facts:
    truth = bytearray(os.urandom(12 * MIB))
    chain(s, "east", "west", "north")
    s.load("east", "shop", {"a": bytes(truth)})
    s.run("launch", "east:shop", "--disks-only")
    for at in range(0, len(truth), MIB):
        write(s, "east:shop", truth, at, BLOCK)
    s.run("link", "cap", "east", "west", "8kbit")
    s.load("east", "other", {"a": os.urandom(4 * MIB)})
    s.run("copy", "east:other@one", "west", "--detach")  # Keeps the map's pages from crossing.
    time.sleep(3)
    s.run("move", "east:shop", "west")
    s.stop("east1")
    need(lambda: s.run("salvage", "west:shop", "--force")["incomplete"], 30, "holes")
    pass_on(s, "west", "north")

    return {"truth": truth}


def after(s: Sites, facts: Facts) -> tuple[bool, str]:
    def missing(site: str) -> int:
        shown = s.run("show", f"{site}:shop")
        return max(state["missing_bytes"] for state in [shown, *shown["snapshots"]])

    def start(site: str) -> None:
        s.start(f"{site}1")
        need(lambda: s.status(site), 60, f"{site} to start")

    truth = facts["truth"]
    start("east")
    start("west")
    s.run("link", "cap", "east", "west", "off")
    need(lambda: not missing("west"), 90, "west to fill its holes")
    for _ in range(3):
        s.run("gc", "west")
    start("north")
    if not until(lambda: not missing("north"), 40, 0.5):
        return False, f"west is whole, and north lacks {missing('north')} bytes"
    return s.export("north:shop")["a"] == truth, "all holes were filled"


main(before, after)
