"""A move ends though its source has lost a chunk that the guest had overwritten, and that nobody can read.

Nothing has met the loss before the move, as is usual for such a chunk. In the control `verify` has, so the flock is
mended first."""

import os

from lose_chunks import lose_by_hand
from salvaged import BLOCK, MIB, check_reads, write
from sites_by_hand import Sites, main
from verdict import need, until

SIZE = 64 * MIB


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    truth = bytearray(os.urandom(SIZE))
    needle = bytes(truth[61 * MIB + 100 : 61 * MIB + 200])
    s.found_pair()
    s.load("east", "shop", {"a": bytes(truth)})
    s.run("launch", "east:shop", "--disks-only")
    write(s, "east:shop", truth, 61 * MIB - 32 * BLOCK, 64 * BLOCK)
    for at in range(0, SIZE, 4 * MIB):
        write(s, "east:shop", truth, at, BLOCK)
    s.run("snapshot", "east:shop@two")
    lose_by_hand(s, needle)
    if control:
        need(lambda: not s.attempt("verify", "east:shop@one")[0], 0, "the loss")
        need(lambda: s.status("east")["damaged"], 60, "the loss to be listed")
    s.run("rm", "east:shop@one", "--yes")
    need(lambda: not s.status("east")["damaged"], 60, "a site without known damage")

    job = need(lambda: s.run("move", "east:shop", "west"), 60, "the move", 1)["job"]
    check_reads(s, "west:shop", truth, [])
    until(lambda: s.run("job", "show", job)["ended"], 90, 1)
    shown, damaged = s.run("job", "show", job), [s.status(it)["damaged"] for it in ("east", "west")]
    return shown["state"] == "done", f"it is {shown['state']}: {shown['error']}; damaged: {damaged}"


main(trial)
