# Expected to fail: see the known issues in the README.
"""With the home lost in the middle of a scheduled copy, `export`, `verify` and `launch --as` with no @SNAP use the standby's complete snapshot, or point to it."""

import os
import time

from cluster import cluster, uris
from nbd import Disk
from two_sites import attempt, make, put, snapshots
from verdict import (
    CONTROL,
    conclude,
    wait_for,
)


def scenario():
    with cluster("--nodes", 3, "--hosts", 1, "--link-nodes", 1) as c:
        make(c, mib=16)
        c.run("launch", "east:shop", "--disks-only")
        c.run("protect", "east:shop", "west", "--every", "5s")
        wait_for("the first copy", lambda: c.run("show", "east:shop")["protection"]["snapshot"])
        c.run("link", "cap", "east", "west", "1mbit")
        if CONTROL:
            c.run("protect", "east:shop", "--off")
            wait_for("no copy under way", lambda: not snapshots(c, "west:shop", "arriving"))
        put(c, "east:shop", os.urandom(16 << 20))
        if not CONTROL:
            time.sleep(6)
            wait_for("a copy under way", lambda: snapshots(c, "west:shop", "arriving"))
        for node in c.dev("status")["nodes"]:
            if node["site"] == "east":
                c.kill(node)
        whole = snapshots(c, "west:shop")[-1]
        errors = [
            attempt(c, "export", "west:shop", c.scratch / "out")[1],
            attempt(c, "verify", "west:shop")[1],
        ]
        clone, refusal = attempt(c, "launch", "west:shop", "--as", "rescue", "--disks-only")
        read = "was refused"
        if clone:
            try:
                disk = Disk(uris(clone)[("a", "d")], timeout=30)
                for at in range(16):
                    disk.read(at << 20, 1 << 20)
                read = "reads"
            except Exception as error:
                read = f"hangs ({error})"
        right = all(
            error is None or whole in error for error in [*errors, refusal]
        ) and not read.startswith("hangs")
        return (
            right,
            f"west holds {whole} whole; export and verify: {[e and e[-130:] for e in errors]}; the clone {read}",
        )


conclude(scenario)
