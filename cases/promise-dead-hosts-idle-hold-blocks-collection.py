# Expected to fail: see the README's known issues.
"""The hold of a disk's large writes moves on within about two minutes of its host's death, also if the disk
was idle by then and had given up its journal segment.

In the control the host dies while the segment is still there."""

# Takes 5 minutes

import os
import time

from cluster import uris
from nbd import Disk
from sites_by_hand import main
from verdict import need, until

MIB = 1 << 20
STORES = ["s1", "s2", "s3"]


def trial(s, control):
    s.site("east", {"c": "catalog,link", "h": "host", **dict.fromkeys(STORES, "storage")})
    s.load("east", "f", {f"vm{n}": bytes(4 * MIB) for n in range(8)})
    disks = [Disk(uri, 30) for uri in uris(s.run("launch", "east:f", "--disks-only")).values()]
    for at in (0, 2 * MIB):
        for disk in disks:
            # Only its second half is named, so the segment is idle before it is due to be replaced.
            disk.write(at, bytes(MIB) + os.urandom(MIB))
        time.sleep(3)
    if not control:
        need(lambda: not list(s.home.glob("s?/data/journal/*")), 120, "the idle segments to go")
    s.stop("h")
    died = time.monotonic()
    s.load("east", "other", {"vm": os.urandom(64 * MIB)})
    s.run("rm", "east:other", "--yes")
    cycles = []

    def frees():
        cycles.append(s.run("gc", "east"))
        return sum(it["bytes_freed"] for it in cycles) >= 3 * 64 * MIB

    return bool(until(frees, 180, 5)), (
        f"in the {time.monotonic() - died:.0f} s since the host died, {len(cycles)} cycles freed "
        f"{sum(it['bytes_freed'] for it in cycles)} bytes; blocked by: {cycles[-1]['blocked_by']}"
    )


main(trial)
