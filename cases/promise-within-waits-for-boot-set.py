# Expected to fail: see the known issues in the README.
"""`move --within T` starts the flock at the destination by T, even if its boot set takes longer than T to cross.

--control reads nothing before the move, so that there is no boot set."""

import time

from cluster import cluster
from nbd import Disk
from two_sites import attempt, make, uri
from verdict import CONTROL, conclude


def scenario():
    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "20ms", "--link", "10mbit") as c:
        make(c, mib=64)
        c.run("launch", "east:shop", "--disks-only")
        if not CONTROL:
            disk = Disk(uri(c, "east:shop"))
            for at in range(0, 48 << 20, 1 << 20):
                disk.read(at, 1 << 20)
            disk.close()
        began = time.time()
        _reply, error = attempt(
            c, "move", "east:shop", "west", "--within", "10s", "--force", timeout=150
        )
        took = time.time() - began
        if error:
            runs = c.run("show", "east:shop")["state"] == "running"
            return runs and took < 13, f"refused after {took:.1f} s: {error}"
        return took < 13, f"`move --within 10s` started the flock at west after {took:.1f} s"


conclude(scenario)
