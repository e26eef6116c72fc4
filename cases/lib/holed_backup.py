"""A stopped flock with holes at west, which is backed up before and after they fill."""

import os

from salvaged import BLOCK, MIB, await_filling, write
from sites_by_hand import Sites
from verdict import need


def salvage_and_stop(s: Sites) -> bytearray:
    """Returns the disk's true bytes."""
    truth = bytearray(os.urandom(16 * MIB))
    s.found_pair()
    s.load("east", "shop", {"a": bytes(truth)})
    s.run("launch", "east:shop", "--disks-only")
    s.run("link", "cap", "east", "west", "200kbit")
    s.run("move", "east:shop", "west")
    s.stop("e1")
    need(lambda: s.run("salvage", "west:shop", "--force")["incomplete"], 30, "holes")
    for at in range(0, len(truth), MIB):
        write(s, "west:shop", truth, at, BLOCK)
    s.run("stop", "west:shop")
    return truth


def fill_between_backups(s: Sites) -> None:
    s.run("site", "backup", "west", "holed.json")
    s.start("e1")
    need(lambda: s.status("east"), 60, "east to start")
    s.run("link", "cap", "east", "west", "off")
    await_filling(s, "west:shop")
    s.run("site", "backup", "west", "whole.json")


def restore_west(s: Sites, backup: str) -> None:
    s.stop("w1")
    s.restore("w1", s.home / backup)
    s.start("w1")
