# Expected to fail: see the README's known issues.
"""Holes fill from a paired site that has the data, also if collection has run since the salvage.

North holds a copy of the flock's base. The flock writes one block, moves from east to west, and east
is lost for good once the disk's map has crossed. West salvages it, runs `gc`, and is then paired with
north, which has every missing block. The control leaves out the `gc`."""

import os

from chained_sites import chain
from nbd import NbdError
from partitioned_sites import jobs_end
from salvaged import BLOCK, MIB, connect, write
from sites_by_hand import main
from verdict import need, until

SIZE = 12 * MIB


def trial(s, control):
    truth = bytearray(os.urandom(SIZE))
    chain(s, "north", "east", "west")
    s.load("east", "shop", {"a": truth})
    s.run("copy", "east:shop@one", "north")
    jobs_end(s, "east")
    s.run("launch", "east:shop", "--disks-only")
    write(s, "east:shop", truth, 0, BLOCK)

    s.run("link", "cap", "east", "west", "1mbit")
    job = s.run("move", "east:shop", "west")["job"]
    # These reads bring the new block and every page of the map.
    with connect(s, "west:shop") as disk:
        for at in range(0, SIZE, MIB):
            need(lambda at=at: disk.read(at, BLOCK) == truth[at : at + BLOCK], 0, "right reads")
    need(lambda: s.run("job", "show", job)["chunks_sent"] > 24, 60, "the bulk to begin")
    s.stop("east1")
    need(lambda: s.run("salvage", "west:shop", "--force")["incomplete"], 30, "holes")
    write(s, "west:shop", truth, 5 * MIB, BLOCK)
    before = s.run("show", "west:shop")["missing_bytes"]

    for _ in range(0 if control else 3):
        s.run("gc", "west")
    s.run("site", "pair", "west", "north")
    until(lambda: not s.run("show", "west:shop")["missing_bytes"], 40, 0.5)
    after = s.run("show", "west:shop")["missing_bytes"]
    need(lambda: s.run("verify", "north:shop@one")["ok"], 0, "a whole copy at north")
    try:
        with connect(s, "west:shop") as disk:
            is_right = b"".join(disk.read(at, MIB) for at in range(0, SIZE, MIB)) == truth
    except NbdError as error:
        return False, f"{after} of {before} bytes stay missing though north has them all: {error}"
    return is_right, f"{before} bytes were filled from north; the disk reads right: {is_right}"


main(trial)
