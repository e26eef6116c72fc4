# Expected to fail: see the README's known issues.
"""A flock that was salvaged twice gets all its data once both its sources are back.

It moves from east to west and on to north, and is salvaged at each. North gives both sources up. They
return, so west fills the holes of the snapshot that it sent to north, and collects. Then north is
paired with both again. Nobody deletes anything. The control leaves out the `gc`."""

import os

from chained_sites import mesh
from nbd import NbdError
from salvaged import BLOCK, MIB, connect, write
from sites_by_hand import main
from verdict import need, until

SIZE = 12 * MIB


def missing(s, flock):
    shown = s.run("show", flock)
    return max(state["missing_bytes"] for state in [shown, *shown["snapshots"]])


def move_and_salvage(s, source, target):
    s.run("link", "cap", source, target, "200kbit")
    s.run("move", f"{source}:shop", target)
    with connect(s, f"{target}:shop") as disk:
        disk.read(0, BLOCK)
    s.stop(f"{source}1")
    need(lambda: s.run("salvage", f"{target}:shop", "--force")["incomplete"], 30, "holes")


def trial(s, control):
    truth = bytearray(os.urandom(SIZE))
    mesh(s, "east", "west", "north")
    s.load("east", "shop", {"a": truth})
    s.run("launch", "east:shop", "--disks-only")
    move_and_salvage(s, "east", "west")
    for at in range(0, SIZE, MIB):
        write(s, "west:shop", truth, at, BLOCK)
    move_and_salvage(s, "west", "north")
    write(s, "north:shop", truth, 5 * MIB + BLOCK, BLOCK)
    s.run("site", "unpair", "north", "west", "--force")
    s.run("site", "unpair", "north", "east", "--force")

    for site in "east", "west":
        s.start(f"{site}1")
        need(lambda site=site: s.status(site), 60, f"{site} to start")
    s.run("link", "cap", "east", "west", "off")
    need(lambda: not missing(s, "west:shop"), 90, "west to fill its holes")
    s.attempt("site", "unpair", "west", "north", "--force")
    for _ in range(0 if control else 3):
        s.run("gc", "west")
    for site in "east", "west":
        s.run("site", "pair", "north", site)
        s.run("link", "cap", "north", site, "off")

    until(lambda: not missing(s, "north:shop"), 40, 0.5)
    left = missing(s, "north:shop")
    for site in "east", "west":
        need(lambda site=site: s.run("verify", f"{site}:shop")["ok"], 0, f"{site} to be whole")
    try:
        with connect(s, "north:shop") as disk:
            is_right = b"".join(disk.read(at, MIB) for at in range(0, SIZE, MIB)) == truth
    except NbdError as error:
        return False, f"{left} bytes stay missing though both sources are back and whole: {error}"
    return is_right, f"all holes were filled; the disk reads right: {is_right}"


main(trial)
