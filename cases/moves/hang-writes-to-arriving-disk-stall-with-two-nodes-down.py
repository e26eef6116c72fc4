"""With two of six storage nodes down, here one rack of three, writes to an arriving disk go on after writes to parts of blocks that have not arrived."""

import os
import time

from cluster import uris
from nbd import Disk
from partitioned_sites import ALL
from sites_by_hand import main

MIB = 1 << 20
STALL_S = 12


def trial(s, control):  # In the control only one node is down.
    s.site("east", {"e": ALL})
    s.found("west", "w", "catalog,link,host")
    for n in range(6):
        s.join("west", f"s{n}", "storage", more=["--rack", f"r{n // 2}"])
    s.settle("west")
    s.run("site", "pair", "east", "west")
    s.load("east", "f", {"a": os.urandom(96 * MIB)})
    s.run("link", "cap", "east", "west", "4mbit")
    (uri,) = uris(s.run("move", "east:f", "west", "--disks-only")).values()
    disk = Disk(uri, timeout=90)
    disk.read(0, 4096)
    s.settle("west")  # All that has arrived has three copies.
    s.stop("s3")
    if not control:
        s.stop("s2")

    block, stalls, worst = os.urandom(MIB), [], 0.0
    for n in range(400):
        began = time.monotonic()
        try:
            disk.write((16 + n % 80) * MIB + n // 80 * 200 * 1024 + 512, b"x" * 512)
            disk.write(n % 16 * MIB, block)
        except TimeoutError:
            return False, f"after {n} MiB a write had no answer in 90 s"
        took = time.monotonic() - began
        worst = max(worst, took)
        stalls += [f"{took:.0f} s after {n} MiB"] * (took > STALL_S)
        if len(stalls) == 2:
            return False, f"writes took {' and '.join(stalls)}"
    return True, f"the slowest write took {worst:.2f} s"


main(trial)
