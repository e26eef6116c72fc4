"""With one storage node down, writes to an arriving disk go on after a write to part of a block that has not arrived."""

import os
import time

from cluster import uris
from nbd import Disk
from partitioned_sites import ALL
from sites_by_hand import main

MIB = 1 << 20
STALL_S = 10


def trial(sites, control):  # In the control no node is down.
    sites.site("east", {"e": ALL})
    sites.site("west", {"w": "catalog,link,host", **{f"s{n}": "storage" for n in range(4)}})
    sites.run("site", "pair", "east", "west")
    sites.load("east", "f", {"a": os.urandom(48 * MIB)})
    sites.run("link", "cap", "east", "west", "4mbit")
    (uri,) = uris(sites.run("move", "east:f", "west", "--disks-only")).values()
    disk = Disk(uri, timeout=90)
    disk.read(0, 4096)
    if not control:
        sites.stop("s3")
    if os.environ.get("CUT"):
        sites.stop("e")

    disk.write(43 * MIB + 512, b"x" * 512)
    block, worst = os.urandom(MIB), 0.0
    for n in range(400):
        began = time.monotonic()
        try:
            disk.write(n % 16 * MIB, block)
        except TimeoutError:
            return False, f"after {n} MiB a write had no answer in 90 s"
        if (worst := max(worst, time.monotonic() - began)) > STALL_S:
            return False, f"after {n} MiB a write took {worst:.0f} s"
    return True, f"the slowest write took {worst:.2f} s"


main(trial)
