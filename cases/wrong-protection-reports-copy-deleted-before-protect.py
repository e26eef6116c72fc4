# Expected to fail: see the known issues in the README.
"""The copy that `show` reports under `protection` at the home exists at the standby. Before the first copy there is none.

--control keeps the flock at its source after the move."""

import time

from cluster import cluster
from two_sites import make, snapshots
from verdict import CONTROL, conclude


def scenario():
    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "20ms") as c:
        make(c, mib=32)
        c.run("launch", "east:shop", "--disks-only")
        c.run("job", "wait", c.run("move", "east:shop", "west")["job"])
        if not CONTROL:
            c.run("rm", "east:shop", "-y")
            for _ in range(3):
                c.run("gc", "east")
        c.dev("link", "set", "--link", "5mbit")
        c.run("protect", "west:shop", "east", "--every", "1h")
        time.sleep(15)
        said = c.run("show", "west:shop")["protection"]
        held = snapshots(c, "east:shop")
        return (
            said["snapshot"] in [None, *held],
            f"15 s after `protect`, west reports the copy {said['snapshot']}, of age {said['age_s']}, with error {said['error']}; east's complete snapshots are {held}",
        )


conclude(scenario)
