# Expected to fail: see the known issues in the README.
"""A protected flock whose move is given up as moves.md says (stop and rm at the destination, promote at the source) is still protected."""

import time

from cluster import cluster
from two_sites import make, snapshots
from verdict import CONTROL, conclude, wait_for


def scenario():
    with cluster("--nodes", 3, "--hosts", 1, "--link-nodes", 1) as c:
        make(c, mib=1)
        c.run("launch", "east:shop", "--disks-only")
        c.run("protect", "east:shop", "west", "--every", "3s")
        wait_for("the first copy", lambda: c.run("show", "east:shop")["protection"]["snapshot"])
        c.run("move", "east:shop", "west", "--disks-only")
        c.run("stop", "west:shop")
        if not CONTROL:
            print("rm ->", c.run("rm", "west:shop", "--yes"))
        time.sleep(2)
        print("promote ->", c.run("promote", "east:shop", "--force"))
        c.run("launch", "east:shop", "--disks-only")
        time.sleep(10)
        protection = c.run("show", "east:shop").get("protection")
        return (
            bool(protection),
            f"protection at east: {protection}; west holds {len(snapshots(c, 'west:shop'))} snapshots",
        )


conclude(scenario)
