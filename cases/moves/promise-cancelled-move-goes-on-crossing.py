"""Soon after `job cancel` of a move, nothing more crosses the link for it and the destination stores nothing more."""

import random
import time

from cluster import cluster
from nbd import Disk
from two_sites import jobs, make, uri
from verdict import (
    CONTROL,
    SetUpFailed,
    conclude,
    wait_for,
)

MIB = 1 << 20


def scenario():
    with cluster("--nodes", 3, "--hosts", 1, "--link", "20mbit") as c:
        make(c, mib=128)
        c.run("launch", "east:shop", "--disks-only")
        disk = Disk(uri(c, "east:shop"))
        for offset in random.sample(
            range(0, 128 * MIB, MIB // 4), 512
        ):  # A boot that reads 64 MiB.
            disk.read(offset, MIB // 8)
        disk.close()
        command = (
            ["copy", "east:shop", "west"] if CONTROL else ["move", "east:shop", "west", "--force"]
        )
        job = c.run(*command, "--detach")["job"]
        wait_for("the first bytes", lambda: c.run("job", "show", job)["link_bytes"] > 3 * MIB)
        if c.run("job", "cancel", job)["state"] != "cancelled":
            raise SetUpFailed("the job was not cancelled")
        wait_for(
            "west to hear of it", lambda: [j["state"] for j in jobs(c, "west")] == ["cancelled"]
        )
        time.sleep(5)  # For what was in flight.

        def figures():
            return c.link_bytes(), c.run("status", "west")["stored_bytes"] // 3

        before = figures()
        time.sleep(20)
        crossed, stored = ((now - then) / MIB for now, then in zip(figures(), before, strict=False))
        return crossed < 2 and stored < 2, (
            f"from 5 to 25 s after both sites showed the {command[0]} as cancelled, "
            f"{crossed:.1f} MiB crossed the link and west stored {stored:.1f} MiB"
        )


conclude(scenario)
