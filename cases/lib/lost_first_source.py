"""A flock that is salvaged at west, since east is lost for good, and moves on to north with its holes."""

import os

from chained_sites import chain
from partitioned_sites import jobs_end
from salvaged import MIB, write
from sites_by_hand import Sites
from verdict import need


def missing(s: Sites, site: str) -> int:
    return s.run("show", f"{site}:shop")["missing_bytes"]


def salvage_at_west(s: Sites) -> int:
    """Returns the bytes that only east had."""
    truth = bytearray(os.urandom(16 * MIB))
    chain(s, "east", "west", "north")
    s.load("east", "shop", {"a": bytes(truth)})
    s.run("launch", "east:shop", "--disks-only")
    s.run("link", "cap", "east", "west", "200kbit")
    s.run("move", "east:shop", "west")
    s.stop("east1")
    need(lambda: s.run("salvage", "west:shop", "--force")["incomplete"], 30, "holes")
    s.run("site", "unpair", "west", "east", "--force")
    write(s, "west:shop", truth, 0, 8 * MIB)
    s.run("snapshot", "west:shop")
    return missing(s, "west")


def move_to_north(s: Sites, lost: int, salvages_again: bool) -> None:
    s.run("link", "cap", "west", "north", "500kbit")
    s.run("move", "west:shop", "north")
    if salvages_again:
        s.stop("west1")
        need(lambda: s.run("salvage", "north:shop", "--force")["incomplete"], 30, "more holes")
        s.start("west1")
        need(lambda: s.status("west"), 60, "west to start")
    s.run("link", "cap", "west", "north", "off")
    jobs_end(s, "west")
    need(lambda: missing(s, "north") == lost, 60, "north to have all that west has")
