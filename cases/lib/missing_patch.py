"""A flock that starts early at a site which holds its base, and whose patch of scattered writes never arrives."""

import os
import random
import time

from nbd import NbdError
from partitioned_sites import jobs_end
from salvaged import BLOCK, MIB, clone_early, connect, write
from sites_by_hand import Sites
from verdict import need, until

SIZE = 96 * MIB
FIRST = 18 * MIB + 301 * BLOCK  # Two blocks before the end of one of the base's chunks.


def write_at_source(s: Sites) -> bytearray:
    """Returns the disk's true bytes, once the link is too busy for any patch."""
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
    return truth


def lose_source(s: Sites, flock: str) -> None:
    with connect(s, flock) as disk:
        disk.read(SIZE - BLOCK, BLOCK)  # Brings the top page alone.
    s.stop("e1")


def move_and_lose_source(s: Sites) -> bytearray:
    """For the releases whose moves did not bring their patches ahead."""
    truth = write_at_source(s)
    s.run("move", "east:shop", "west")
    lose_source(s, "west:shop")
    return truth


def clone_and_lose_source(s: Sites) -> bytearray:
    """Starts `west:twin` from a copy that is under way."""
    truth = write_at_source(s)
    clone_early(s, "east:shop", "west:twin")
    lose_source(s, "west:twin")
    return truth


def write_up_to_patch(s: Sites, truth: bytearray, flock: str = "west:shop") -> None:
    write(s, flock, truth, FIRST - MIB, MIB)
    write(s, flock, truth, FIRST - 18 * MIB, 17 * MIB)


def salvage(s: Sites, flock: str = "west:shop") -> int:
    """Returns the bytes that are missing."""
    time.sleep(2)
    s.run("salvage", flock, "--force")
    holes = s.run("show", flock)["missing_bytes"]
    need(
        lambda: 10 * MIB < holes < 30 * MIB, 0, f"the patch alone to be missing, not {holes} bytes"
    )
    return holes


def restart_west(s: Sites) -> None:
    s.stop("w1")
    s.start("w1")
    need(lambda: s.run("site", "resume", "west", "--force") or True, 60, "west, with east lost")
    need(lambda: s.run("show", "west:shop")["vms"][0]["state"] == "serving", 60, "west to start")


def write_on(s: Sites, truth: bytearray, flock: str = "west:shop") -> None:
    write(s, flock, truth, SIZE - 40 * MIB, 36 * MIB)
    time.sleep(2)


def fills_when_source_returns(
    s: Sites, flock: str, truth: bytearray, holes: int
) -> tuple[bool, str]:
    s.start("e1")
    need(lambda: s.status("east"), 60, "east to start")
    s.run("link", "cap", "east", "west", "off")
    until(lambda: not s.run("show", flock)["missing_bytes"], 30, 0.5)
    left = s.run("show", flock)["missing_bytes"]
    need(lambda: s.run("verify", "east:shop")["ok"], 0, "east to be whole")
    try:
        with connect(s, flock) as disk:
            is_right = all(disk.read(at, MIB) == truth[at : at + MIB] for at in range(0, SIZE, MIB))
    except NbdError as error:
        return False, f"{left} bytes stay missing though the source is back and whole: {error}"
    return is_right, f"all {holes} bytes were filled; the disk reads right: {is_right}"
