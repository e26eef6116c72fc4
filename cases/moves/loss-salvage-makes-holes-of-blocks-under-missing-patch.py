"""A salvage makes no hole of a block that the site has and that nobody has written since, and serves no older bytes.

West holds the flock's base, so a move brings only a patch of three scattered writes. East fails before that
patch has crossed the busy link. In the control east writes only the first of them."""

import os
from contextlib import suppress

from nbd import NbdError
from partitioned_sites import jobs_end
from salvaged import BLOCK, MIB, connect, write
from sites_by_hand import Sites, main

SIZE = 32 * MIB
WRITTEN = [MIB, 5 * MIB, 9 * MIB]


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    truth = bytearray(os.urandom(10 * MIB).ljust(SIZE, b"\0"))
    s.found_pair()
    s.load("east", "shop", {"a": truth})
    s.run("copy", "east:shop@one", "west")
    jobs_end(s, "east")
    s.run("launch", "east:shop", "--disks-only")
    for at in WRITTEN[: 1 if control else None]:
        write(s, "east:shop", truth, at, BLOCK)
    s.run("link", "cap", "east", "west", "8kbit")
    s.load("east", "other", {"a": os.urandom(4 * MIB)})
    s.run("copy", "east:other@one", "west", "--detach")
    s.run("move", "east:shop", "west")
    with connect(s, "west:shop") as disk:
        disk.read(SIZE - BLOCK, BLOCK)  # Brings the top page alone.
    s.stop("e1")
    s.attempt("salvage", "west:shop", "--force")  # It is refused if all has come.

    read = {}
    with connect(s, "west:shop") as disk:
        for at in range(0, 10 * MIB, MIB):
            with suppress(NbdError):
                read[at] = disk.read(at, BLOCK)
    stale = [at // MIB for at in read if read[at] != truth[at : at + BLOCK]]
    holes = [at // MIB for at in range(0, 10 * MIB, MIB) if at not in [*read, *WRITTEN]]
    return not holes and not stale, f"unwritten holes at MiB {holes}; older bytes at MiB {stale}"


main(trial)
