"""Holes begin to fill soon after their source returns, however large the disk.

A sparse disk of 4 TiB is salvaged before its map has come. Its source is back some seconds later, and has its only
4 MiB of data. In the control the disk has 4 GiB."""

import os
import time
from contextlib import closing

from nbd import NbdError
from salvaged import MIB, clone_early, connect
from sites_by_hand import Sites
from verdict import CONTROL, SetUpFailed, conclude, need, until


def trial(s: Sites, control: bool) -> tuple[bool, str] | None:
    def reads() -> bool:
        try:
            with connect(s, "west:clone") as disk:
                return disk.read(0, len(image)) == image
        except NbdError:
            return False

    image, size = os.urandom(4 * MIB), 4 << (30 if control else 40)
    s.found_pair()
    s.load("east", "shop", {"a": image})
    s.run("disk", "resize", "east:shop", "a", "root", size)
    s.run("launch", "east:shop", "--disks-only")
    s.run("link", "cap", "east", "west", "8kbit")
    s.load("east", "other", {"a": os.urandom(4 * MIB)})
    s.run("copy", "east:other@one", "west", "--detach")  # Keeps the map's pages from crossing.
    time.sleep(3)
    # Flocks are filled one at a time, by name, and the copy's snapshot has the same large hole.
    clone_early(s, "east:shop", "west:clone")
    s.stop("e1")
    s.run("salvage", "west:clone", "--force")
    if s.run("show", "west:clone")["missing_bytes"] != size:
        return None

    time.sleep(15)
    s.start("e1")
    need(lambda: s.attempt("link", "cap", "east", "west", "off")[0], 60, "the cap to go")
    if until(reads, 60, 1):
        return True, "the data was filled"
    missing = s.run("show", "west:clone")["missing_bytes"]
    return False, f"a minute after the source's return, {size - missing} bytes have been filled"


def check() -> tuple[bool, str]:
    # The cap lets a piece through every 2 s. If that was the map's top page, there is no large hole to try.
    for _ in range(4):
        with closing(Sites()) as sites:
            if verdict := trial(sites, CONTROL):
                return verdict
    raise SetUpFailed("the map's top page crossed each time")


conclude(check)
