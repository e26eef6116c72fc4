"""Loses pages of maps, in sites that were made by hand."""

import os
import re

from sites_by_hand import Sites

HEADER_BYTES = 72


def pages(s: Sites, node: str) -> dict[bytes, list[tuple[str, int]]]:
    """By fingerprint, the pack and offset of each copy's body on the node."""
    found: dict[bytes, list[tuple[str, int]]] = {}
    for pack in (s.home / node).glob("data/store/packs/*"):
        for record in re.finditer(rb"FSP1...\x01(.{32})", pack.read_bytes(), re.S):
            if record[1][31] & 1:
                found.setdefault(record[1], []).append((str(pack), record.start() + HEADER_BYTES))
    return found


def flip(places: list[tuple[str, int]]) -> None:
    """Spoils these copies."""
    for pack, at in places:
        with open(pack, "r+b") as file:
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 255]), at)
