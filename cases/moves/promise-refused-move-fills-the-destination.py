"""A move that is refused for lack of room leaves the destination's room, and its other flocks, as they were."""

import os
import random
import time

from cluster import cluster
from nbd import Disk
from two_sites import attempt, make, put, uri
from verdict import (
    CONTROL,
    SetUpFailed,
    conclude,
)

MIB = 1 << 20


def scenario():
    with cluster("--nodes", 3, "--hosts", 1, "--link", "100mbit", "--capacity", "128MiB") as c:
        make(c, "neighbour", 80, site="west")
        c.run("launch", "west:neighbour", "--disks-only")
        make(c, mib=96)
        c.run("launch", "east:shop", "--disks-only")
        disk = Disk(uri(c, "east:shop"))
        for offset in random.sample(range(0, 96 * MIB, MIB // 4), 384):  # A boot that reads 48 MiB.
            disk.read(offset, MIB // 8)
        disk.close()

        def free_mib():
            return c.run("status", "west")["free_bytes"] / 3 / MIB

        before = free_mib()
        command = (
            ["copy", "east:shop", "west"] if CONTROL else ["move", "east:shop", "west", "--force"]
        )
        _, refusal = attempt(c, *command)
        if "too full" not in (refusal or ""):
            raise SetUpFailed(f"it was not refused for lack of room: {refusal}")
        at_refusal = free_mib()
        time.sleep(15)
        after = free_mib()
        try:
            put(c, "west:neighbour", os.urandom(8 * MIB))
            _, error = attempt(c, "snapshot", "west:neighbour@later")
        except Exception as failure:
            error = str(failure)
        return after > before - 10 and not error, (
            f"west had {before:.0f} MiB free, {at_refusal:.0f} when it refused the {command[0]} as too full, and {after:.0f} "
            f"15 s later; a snapshot of its own flock then {'failed: ' + error[-170:] if error else 'worked'}"
        )


conclude(scenario)
