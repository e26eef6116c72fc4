# Expected to fail: see the known issues in the README.
"""A snapshot that `copy` reported as complete at the destination stays there until somebody deletes it.

--control makes the same copy just before the move instead of during it."""

from cluster import cluster
from two_sites import block, exported, make, put, snapshots
from verdict import CONTROL, conclude, wait_for


def scenario():
    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "20ms", "--link", "40mbit") as c:
        make(c, mib=32)
        c.run("launch", "east:shop", "--disks-only")
        put(c, "east:shop", block("as copied"))
        if CONTROL:
            copy = c.run("copy", "east:shop", "west", "--detach")["job"]
            wait_for("the copy's cut", lambda: c.run("job", "show", copy)["snapshot"])
        move = c.run("move", "east:shop", "west", "--when", "complete", "--force", "--detach")[
            "job"
        ]
        wait_for("the move's first round", lambda: c.run("job", "show", move)["snapshot"])
        if not CONTROL:
            copy = c.run("copy", "east:shop", "west", "--detach")["job"]
            wait_for("the copy's cut", lambda: c.run("job", "show", copy)["snapshot"])
        put(c, "east:shop", block("written later"))
        name = c.run("job", "wait", copy)["snapshot"]
        c.run("job", "wait", move)
        left = {site: snapshots(c, f"{site}:shop") for site in ("east", "west")}
        right = name in left["west"] and exported(c, f"west:shop@{name}")[:4096] == block(
            "as copied"
        )
        return right, f"copy was done with snapshot {name}; after the move the sites have {left}"


conclude(scenario)
