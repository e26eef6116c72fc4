"""A stopped flock that nobody has changed reads back after a restore, also if its holes have filled since the backup.

West salvages a flock, writes to it, stops it and is backed up. No snapshot has those writes. The holes fill, west
collects, and is restored. In the control the backup is taken once the holes have filled."""

import os

from salvaged import BLOCK, MIB, await_filling, write
from sites_by_hand import Sites, main
from verdict import need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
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
    s.run("site", "backup", "west", "holed.json")

    s.start("e1")
    need(lambda: s.status("east"), 60, "east to start")
    s.run("link", "cap", "east", "west", "off")
    await_filling(s, "west:shop")
    s.run("site", "backup", "west", "whole.json")
    for _ in range(3):
        s.run("gc", "west")
    s.stop("w1")
    s.restore("w1", s.home / ("whole.json" if control else "holed.json"))
    s.start("w1")
    if not (images := until(lambda: s.export("west:shop"), 90, 1)):
        return False, f"nothing was written or deleted, but {s.status('west')['problems']}"
    return images["a"] == truth, "the flock was exported"


main(trial)
