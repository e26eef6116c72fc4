"""`gc` keeps what belongs in holes that the last release made, also once only a clone has them.

As loss-gc-frees-compacted-blocks-under-older-holes, but after the upgrade west clones the salvaged flock and deletes
the original. East returns whole, with every snapshot. The control keeps the original."""

import os
import random
import time

from cluster import binary
from last_release import last_release
from nbd import NbdError
from partitioned_sites import jobs_end
from passed_on_holes import collect
from salvaged import BLOCK, MIB, connect, write
from sites_by_hand import main
from verdict import need, until

SIZE = 96 * MIB
FIRST = 18 * MIB + 301 * BLOCK  # Two blocks before the end of one of the base's chunks.


def trial(s, control):
    truth = bytearray(random.Random(1).randbytes(20 * MIB).ljust(SIZE, b"\0"))
    s.found_pair()
    s.load("east", "shop", {"a": truth})
    s.run("copy", "east:shop@one", "west")
    jobs_end(s, "east")
    s.run("launch", "east:shop", "--disks-only")
    for at in range(FIRST, 40 * MIB, 2 * MIB):
        write(s, "east:shop", truth, at, BLOCK)
    s.run("link", "cap", "east", "west", "8kbit")
    s.load("east", "other", {"a": os.urandom(4 * MIB)})
    s.run("copy", "east:other@one", "west", "--detach")
    time.sleep(3)
    s.run("move", "east:shop", "west")
    with connect(s, "west:shop") as disk:
        disk.read(SIZE - BLOCK, BLOCK)  # Brings the top page alone.
    s.stop("e1")

    write(s, "west:shop", truth, FIRST - MIB, MIB)
    write(s, "west:shop", truth, FIRST - 18 * MIB, 17 * MIB)
    time.sleep(2)
    s.run("salvage", "west:shop", "--force")
    holes = s.run("show", "west:shop")["missing_bytes"]
    need(
        lambda: 10 * MIB < holes < 30 * MIB, 0, f"the patch alone to be missing, not {holes} bytes"
    )
    s.stop("w1")
    s.program = binary()
    s.start("w1")
    need(lambda: s.run("show", "west:shop")["vms"][0]["state"] == "serving", 60, "west to start")
    write(s, "west:shop", truth, SIZE - 40 * MIB, 36 * MIB)
    time.sleep(2)
    s.run("snapshot", "west:shop@keep")
    s.run("launch", "west:shop@keep", "--as", "twin", "--disks-only")
    s.run("stop", "west:shop", "--force")
    if not control:
        s.run("rm", "west:shop", "--yes")
    for _ in range(2):
        collect(s, "west")

    s.start("e1")
    need(lambda: s.status("east"), 60, "east to start")
    s.run("link", "cap", "east", "west", "off")
    until(lambda: not s.run("show", "west:twin")["missing_bytes"], 30, 0.5)
    left = s.run("show", "west:twin")["missing_bytes"]
    need(lambda: s.run("verify", "east:shop")["ok"], 0, "east to be whole")
    try:
        with connect(s, "west:twin") as disk:
            is_right = all(disk.read(at, MIB) == truth[at : at + MIB] for at in range(0, SIZE, MIB))
    except NbdError as error:
        return False, f"{left} bytes stay missing though the source is back and whole: {error}"
    return is_right, f"all {holes} bytes were filled; the disk reads right: {is_right}"


main(trial, last_release())
