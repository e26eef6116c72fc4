"""With the catalog down, an arriving disk's reads stay prompt when one of two link nodes restarts."""

import os
import time

from cluster import uris
from nbd import Disk
from partitioned_sites import ALL
from sites_by_hand import main

MIB = 1 << 20
STALL_S = 10


def trial(s, control):  # In the control that link node stays dead.
    s.site("east", {"e": ALL})
    s.site("west", {"c": "catalog,link", "l1": "link", "l2": "link", "h": "storage,host"})
    s.run("site", "pair", "east", "west")
    image = os.urandom(48 * MIB)
    s.load("east", "f", {"a": image})
    s.run("link", "cap", "east", "west", "1mbit")
    (uri,) = uris(s.run("move", "east:f", "west", "--disks-only")).values()
    disk = Disk(uri, timeout=60)
    disk.read(0, 4096)

    s.stop("c")
    time.sleep(2)
    s.stop("l1")
    if not control:
        s.start("l1")
    time.sleep(2)

    stalls, worst = [], 0.0
    for count, offset in enumerate(range(47 * MIB, 7 * MIB, -MIB), 1):
        began = time.monotonic()
        try:
            if disk.read(offset, 4096) != image[offset : offset + 4096]:
                return False, "WRONG BYTES"
        except TimeoutError:
            return False, f"read {count} had no answer in 60 s"
        took = time.monotonic() - began
        worst = max(worst, took)
        stalls += [f"{took:.0f} s"] * (took > STALL_S)
        if len(stalls) == 2:
            return False, f"of {count} reads, two took {' and '.join(stalls)}"
    return True, f"the slowest read took {worst:.2f} s"


main(trial)
