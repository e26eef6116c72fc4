"""A deleted flock is freed once its destination has it all, whatever holes other flocks have.

East has a flock `old` with holes from north, which is lost and given up. They were made by 0.8.0 or, with
`--twice`, by two salvages. An unrelated flock moves to west, is salvaged there, fills completely, and is deleted
at east. In the control `old` is deleted too."""

import os
import sys

import sites_by_hand
from chained_sites import mesh
from passed_on_holes import cap, collect, fills, salvage_at_west, start_east
from salvaged import write
from sites_by_hand import Sites
from stored_sites import Facts, main
from upgraded_sites import upgrade
from verdict import CONTROL, need

TWICE = "--twice" in sys.argv


def salvage_old(s: Sites, source: str, target: str) -> None:
    cap(s, source, target, "100kbit")
    s.run("move", f"{source}:old", target)
    need(lambda: s.run("salvage", f"{target}:old", "--force")["incomplete"], 30, "holes")


def before(s: Sites) -> None:
    mesh(s, "east", "west", "north")
    s.load("north", "old", {"a": os.urandom(4 << 20)})
    s.run("launch", "north:old", "--disks-only")
    salvage_old(s, "north", "west" if TWICE else "east")
    if TWICE:
        s.stop("north1")
        write(s, "west:old", bytearray(4 << 20), 0, 2 << 20)
        salvage_old(s, "west", "east")
        cap(s, "west", "east", "off")


def after(s: Sites, _: Facts) -> tuple[bool, str]:
    if not TWICE:
        upgrade(s)
        s.stop("north1")
    for site in "east", "west":
        s.run("site", "unpair", site, "north", "--force")

    images = salvage_at_west(s)
    start_east(s)
    cap(s, "east", "west", "off")
    need(lambda: fills(s, "west:shop", images, 0)[0], 0, "west to have it all")
    need(lambda: s.run("show", "east:old")["missing_bytes"], 0, "the old holes to stay")
    if CONTROL:
        s.run("stop", "east:old", "--force")
        s.run("rm", "east:old", "--yes")
    freed = 0
    for _ in range(4):
        if (freed := freed + collect(s, "east")) >= len(images["a"]):
            return True, f"gc freed {freed} bytes"
    return False, f"20 cycles freed {freed} of {len(images['a'])} bytes: {s.run('gc', 'east')}"


if TWICE:
    sites_by_hand.main(lambda s, _: before(s) or after(s, {}))
main(before, after, control_is_stored=True)
