"""After a catalog restore, collection frees deleted data, also if the backup was taken while a disk that had
taken large writes was idle and had given up its journal segment.

With --control the backup is taken while the segments are still there."""

# Takes 5 minutes

import os
import time

from cluster import uris
from nbd import Disk
from sites_by_hand import Sites, main
from verdict import need, until

MIB = 1 << 20
STORES = ["s1", "s2", "s3"]


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    sites.site("east", {"c": "catalog,link", "h": "host", **dict.fromkeys(STORES, "storage")})
    sites.load("east", "f", {f"vm{n}": bytes(4 * MIB) for n in range(8)})
    disks = [Disk(it, 30) for it in uris(sites.run("launch", "east:f", "--disks-only")).values()]
    for at in (0, 2 * MIB):
        for disk in disks:
            disk.write(at, bytes(MIB) + os.urandom(MIB))
        time.sleep(3)
    if not control:
        need(lambda: not list(sites.home.glob("s?/data/journal/*")), 120, "the idle segments to go")
    sites.run("site", "backup", "east", "backup")
    for disk in disks:
        disk.close()
    sites.run("stop", "east:f")

    sites.stop("c", "s1")
    sites.restore("s1", sites.home / "backup")
    sites.start("s1")
    sites.start("c")
    restored = time.monotonic()
    need(lambda: sites.run("gc", "east"), 60, "a cycle")
    sites.load("east", "other", {"vm": os.urandom(64 * MIB)})
    sites.run("rm", "east:other", "--yes")
    cycles = []

    def frees() -> bool:
        cycles.append(sites.run("gc", "east"))
        return bool(sum(it["bytes_freed"] for it in cycles) >= 3 * 64 * MIB)

    return bool(until(frees, 170, 5)), (
        f"in the {time.monotonic() - restored:.0f} s since the restore, {len(cycles)} cycles freed "
        f"{sum(it['bytes_freed'] for it in cycles)} bytes; blocked by: {cycles[-1]['blocked_by']}"
    )


main(trial)
