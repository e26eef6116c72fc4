# Expected to fail: see the known issues in the README.
"""The copy that `show` reports under `protection` at the home is complete at the standby, and `prune` keeps the one that is.

--control cancels nothing."""

import os
import time

from cluster import cluster
from two_sites import attempt, jobs, make, put, snapshots
from verdict import CONTROL, conclude, wait_for


def scenario():
    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "20ms", "--link", "40mbit") as c:
        make(c, mib=4)
        c.run("copy", "east:shop", "west")
        c.run("disk", "resize", "east:shop", "a", "d", "64MiB")
        c.run("launch", "east:shop", "--disks-only")
        put(c, "east:shop", os.urandom(32 << 20))
        c.run("protect", "east:shop", "west", "--every", "24h")
        first = wait_for(
            "the schedule's copy", lambda: [j for j in jobs(c, "west") if "auto" in j["job"]]
        )[0]
        second = c.run("copy", "east:shop", "west", "--detach")["job"]
        wait_for("the second copy", lambda: c.run("job", "show", second)["offered"])
        if not CONTROL:
            c.run("job", "cancel", first["job"])
        _, error = attempt(c, "job", "wait", second)
        time.sleep(3)
        said = c.run("show", "east:shop")["protection"]
        held = snapshots(c, "west:shop")
        return (
            said["snapshot"] in held,
            f"east reports the copy {said['snapshot']} with error {said['error']}; west holds {held}; the second copy: {error or 'done'}",
        )


conclude(scenario)
