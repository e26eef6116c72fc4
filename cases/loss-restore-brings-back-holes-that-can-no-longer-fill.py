"""A snapshot that was never deleted reads back after a restore, also if it had holes in the backup and has filled since.

West salvages a flock, snapshots it and is backed up. Its holes fill, both sites collect, and west is restored. In the
control the backup is taken once the holes have filled."""

import os
import time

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
    s.run("snapshot", "west:shop@keep")
    s.run("site", "backup", "west", "holed.json")

    s.start("e1")
    need(lambda: s.status("east"), 60, "east to start")
    s.run("link", "cap", "east", "west", "off")
    await_filling(s, "west:shop")
    s.run("site", "backup", "west", "whole.json")
    time.sleep(4)
    for site in ("east", "west") * 3:
        s.run("gc", site)
    s.stop("w1")
    s.restore("w1", s.home / ("whole.json" if control else "holed.json"))
    s.start("w1")
    if not (images := until(lambda: s.export("west:shop@keep"), 40, 1)):
        return False, f"nothing was deleted at either site, but {s.status('west')['problems']}"
    return images["a"] == truth, "the snapshot was exported"


main(trial)
