# Expected to fail: see the README's known issues.
"""With one storage node full and another down, deleting the flock that filled the site and running `gc` makes
room, also if a guest made large writes just before.

In the control the guest writes the same bytes 64 KiB at a time."""

import os

from cluster import uris
from nbd import Disk
from sites_by_hand import main
from verdict import need, until

MIB = 1 << 20


def trial(s, control):
    s.site("east", {"c": "catalog,link", "h": "host", "s1": "storage", "s2": "storage"})
    s.join("east", "s3", "storage", more=["--capacity", "64MiB"])
    s.settle("east")
    s.load("east", "f", {"vm": bytes(16 * MIB)})
    disk = Disk(*uris(s.run("launch", "east:f", "--disks-only")).values(), 30)

    def room():
        return next(it for it in s.status("east")["nodes"] if it["name"] == "s3")["free_bytes"]

    s.load("east", "big", {"vm": os.urandom(room() - 2 * MIB)})
    while s.settle("east") and (left := room()) >= 256 << 10:
        s.load("east", f"small{left}", {"vm": os.urandom(left // 2)})
    step = 64 << 10 if control else 2 * MIB
    for at in range(0, 12 * MIB, step):
        disk.write(at, os.urandom(step))
    disk.flush()
    disk.close()
    s.stop("s2")

    need(lambda: s.run("rm", "east:big", "--yes") or True, 60, "the deletion")
    stopped = s.attempt("stop", "east:f", timeout=120)
    cycles = []

    def frees():
        cycles.append(s.run("gc", "east"))
        return sum(it["bytes_freed"] for it in cycles) > 50 * MIB

    is_freed = bool(until(frees, 150, 3))
    again = s.attempt("stop", "east:f", timeout=120) if is_freed else stopped
    return is_freed, (
        f"{len(cycles)} cycles freed {sum(it['bytes_freed'] for it in cycles)} bytes; "
        f"blocked by: {cycles[-1]['blocked_by']}; stop: {again}"
    )


main(trial)
