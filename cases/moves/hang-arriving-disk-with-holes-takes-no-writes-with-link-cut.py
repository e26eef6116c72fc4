"""With its source away, an arriving disk takes whole-block writes once its top page is here, holes or not.

A flock is salvaged at west, written there, and moved on to north over a capped link. West then goes down, and
the guest writes 100 MiB in order. In the control the flock reached west whole."""

import os

from chained_sites import chain
from salvaged import BLOCK, MIB, connect
from sites_by_hand import Sites, main
from verdict import need

SIZE = 160 * MIB


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    chain(s, "east", "west", "north")
    image = b"".join(os.urandom(16 * BLOCK).ljust(MIB, b"\0") for _ in range(SIZE // MIB))
    s.load("east", "shop", {"a": image})
    s.run("launch", "east:shop", "--disks-only")
    if control:
        s.run("job", "wait", s.run("move", "east:shop", "west")["job"])
        s.stop("east1")
    else:
        s.run("link", "cap", "east", "west", "100kbit")
        s.run("move", "east:shop", "west")
        s.stop("east1")
        need(lambda: s.run("salvage", "west:shop", "--force")["incomplete"], 30, "holes")
    with connect(s, "west:shop") as disk:
        for span in range(SIZE // (4 * MIB)):
            disk.write(span * (4 * MIB + BLOCK), os.urandom(16 * BLOCK))

    s.run("link", "cap", "west", "north", "8kbit")
    s.run("move", "west:shop", "north")
    with connect(s, "north:shop") as disk:
        disk.read(0, BLOCK)  # Brings the top pages.
        s.stop("west1")
        disk.sock.settimeout(30)
        for mib in range(100):
            try:
                disk.write(mib * MIB, os.urandom(MIB))
            except TimeoutError:
                return False, f"after {mib} MiB, a write had no answer in 30 s"
        disk.flush()
    return True, "the disk took 100 MiB"


main(trial)
