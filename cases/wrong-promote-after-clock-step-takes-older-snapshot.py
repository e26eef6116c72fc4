# Expected to fail: see the known issues in the README.
"""A standby takes the copy that was made last for its newest, whatever the source's clock said of an earlier one."""

import os
import time

from cluster import uris
from nbd import Disk
from sites_by_hand import main
from stepped_clock import Clock
from verdict import (
    SetUpFailed,
)


def trial(sites, control):
    sites.site("east", {"e1": "catalog,link,storage,host"})
    sites.site("west", {"w1": "catalog,link,storage,host"})
    sites.run("site", "pair", "east", "west")
    clock = Clock(sites.home)
    sites.stop("e1")
    sites.start("e1", env=clock.env)
    sites.settle("east")
    for flock in ("shop", "mail"):
        sites.load("east", flock, {"vm": os.urandom(1 << 20)}, "base")
    disks = {
        flock: Disk(uris(sites.run("launch", f"east:{flock}", "--disks-only"))["vm", "root"])
        for flock in ("shop", "mail")
    }

    def back_up(name):
        """Writes, snapshots and copies. Only the standby keeps history."""
        for flock, disk in disks.items():
            disk.write(0, name.encode().ljust(4096))
            disk.flush()
            sites.run("snapshot", f"east:{flock}@{name}")
            sites.run("copy", f"east:{flock}@{name}", "west")
            sites.run("rm", f"east:{flock}@{name}", "--yes")

    # The clock is an hour fast for one backup, and is then put right.
    clock.set(0 if control else 3600)
    time.sleep(2.5)
    back_up("first")
    clock.set(0)
    time.sleep(2.5)
    back_up("second")
    back_up("third")

    listed = [one["name"] for one in sites.run("show", "west:mail")["snapshots"]]
    if sorted(listed) != ["first", "second", "third"]:
        raise SetUpFailed(f"west has {listed}")
    sites.run("prune", "west:mail", "--keep-last", 1)
    kept = [one["name"] for one in sites.run("show", "west:mail")["snapshots"]]
    sites.stop("e1")
    sites.run("promote", "west:shop", "--force")
    disk = Disk(uris(sites.run("launch", "west:shop", "--disks-only"))["vm", "root"])
    promoted = disk.read(0, 4096).decode().strip()
    return (
        promoted == "third" and "third" in kept,
        f"after copies first, second, third: west lists {listed}, `prune --keep-last 1` kept {kept}, and `promote` ran {promoted!r}",
    )


main(trial)
