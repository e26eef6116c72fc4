"""With its source down, an arriving disk reads back what its guest wrote there, also just beside what the source wrote.

In the control the guest writes 4 MiB further from that."""

import os
from contextlib import suppress

from nbd import NbdError
from salvaged import BLOCK, MIB, connect
from sites_by_hand import Sites, main
from verdict import need

SIZE, FIRST_WRITE, LAST_WRITE = 16 << 30, 19 * MIB, 12_000 * MIB


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def is_served() -> bool:
        with suppress(OSError, NbdError, TypeError, AttributeError), connect(s, "west:shop"):
            return True
        return False

    s.found_pair()
    s.load("east", "shop", {"a": os.urandom(MIB)})
    s.run("disk", "resize", "east:shop", "a", "root", SIZE)
    s.run("launch", "east:shop", "--disks-only")
    with connect(s, "east:shop") as disk:
        disk.sock.settimeout(90)
        for at in range(FIRST_WRITE, LAST_WRITE + 1, MIB):  # The source keeps these in patches.
            disk.write(at, os.urandom(BLOCK))
    s.run("stop", "east:shop", "--force")
    s.run("link", "cap", "east", "west", "100kbit")
    s.run("move", "east:shop", "west", "--disks-only")
    need(is_served, 90, "the disk")
    with connect(s, "west:shop") as disk:
        disk.sock.settimeout(90)
        disk.read(0, BLOCK)  # Brings the top page.
        s.stop("e1")
    # At both ends, since either patch may have come first.
    apart = (6 if control else 2) * MIB
    for at in FIRST_WRITE - apart, LAST_WRITE + apart:
        with connect(s, "west:shop") as disk:
            disk.sock.settimeout(90)
            disk.write(at, written := os.urandom(MIB))
            disk.flush()
        # A stop folds the write, as time would.
        need(lambda: s.run("stop", "west:shop", "--force"), 60, "the stop")
        need(lambda: s.run("launch", "west:shop", "--disks-only"), 90, "the launch", 1)
        need(is_served, 90, "the disk")
        with connect(s, "west:shop") as disk:
            disk.sock.settimeout(45)
            try:
                if disk.read(at, MIB) != written:
                    return False, f"wrong bytes at {at}"
            except TimeoutError:
                return False, f"what was flushed here at {at} could not be read in 45 s"
    return True, "all that was written here reads back"


main(trial)
