"""A copy of east:f to west whose map is one page, so that a case can choose which of its holders fail."""

import os
import re

from sites_by_hand import Sites
from verdict import need

COPY = ("copy", "east:f@one")


def has_page(s, name):
    return any(page_offset(pack) is not None for pack in packs(s, name))


def packs(s, name):
    return (s.home / name).glob("data/store/packs/*")


def page_offset(pack):
    """Where the fingerprint of the pack's last page ends."""
    found = re.finditer(rb"FSP1...\x01(.{32})", pack.read_bytes(), re.S)
    return max((it.end() for it in found if it[1][31] & 1), default=None)


def pair_and_probe(s: Sites) -> dict[str, bytes]:
    """Imports one image as east:f and as west:probe, which shows who owns its page."""
    s.run("site", "pair", "east", "west")
    image = {"vm": os.urandom(4 << 20)}  # Its map is one page.
    s.load("east", "f", image)
    s.load("west", "probe", image)
    s.settle("west")
    return image


def copy_a_part(s: Sites, before: int, command=COPY) -> None:
    """`before` is how many bytes west stores now."""
    s.run("link", "cap", "east", "west", "1mbit")
    s.run(*command, "west", "--detach")
    need(lambda: s.status("west")["stored_bytes"] > before + (1 << 20), 90, "a part of the copy")


def freed_by_cycles(s: Sites) -> int:
    """The bytes that five cycles free at west, or those before one fails."""
    freed = 0
    for _ in range(5):
        worked, report = s.attempt("gc", "west", timeout=300)
        if not worked:
            break
        freed += report["bytes_freed"]
    return freed
