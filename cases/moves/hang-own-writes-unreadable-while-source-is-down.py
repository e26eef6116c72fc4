"""With its source down, an arriving disk reads back what its guest wrote there, also after its host has restarted.

In the control the source is only paused, so that the link is silent."""

import os
import signal
from contextlib import suppress

from nbd import NbdError
from salvaged import BLOCK, MIB, connect
from sites_by_hand import Sites, main
from verdict import need

SIZE = 64 * MIB


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def is_served() -> bool:
        with suppress(OSError, NbdError, TypeError, AttributeError), connect(s, "west:shop"):
            return True
        return False

    s.site("east", {"e1": "catalog,link,storage,host"})
    s.site("west", {"w1": "catalog,link,storage", "host": "host"})
    s.run("site", "pair", "east", "west")
    s.load("east", "shop", {"a": os.urandom(SIZE)})
    s.run("launch", "east:shop", "--disks-only")
    s.run("link", "cap", "east", "west", "100kbit")
    s.run("move", "east:shop", "west")
    written = {at: os.urandom(BLOCK) for at in range(5 * MIB, SIZE, 4 * MIB)}
    with connect(s, "west:shop") as disk:
        disk.sock.settimeout(90)
        disk.read(0, BLOCK)  # Brings the top page.
        s.signal("e1", signal.SIGSTOP if control else signal.SIGKILL)
        for at, block in written.items():
            disk.write(at, block)
        disk.flush()
    # A stop folds the writes into patches.
    need(lambda: s.run("stop", "west:shop", "--force"), 60, "the stop")
    s.stop("host")
    s.start("host")
    need(lambda: s.run("launch", "west:shop", "--disks-only"), 90, "the launch", 1)
    need(is_served, 90, "the disk")
    with connect(s, "west:shop") as disk:
        disk.sock.settimeout(45)
        for at, block in written.items():
            try:
                if disk.read(at, BLOCK) != block:
                    return False, f"wrong bytes at {at}"
            except TimeoutError:
                return False, f"the block that was flushed here at {at} could not be read in 45 s"
    return True, "all that was written here reads back"


main(trial)
