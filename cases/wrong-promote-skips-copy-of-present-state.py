# Expected to fail: see the known issues in the README.
"""After `copy` of the present state has succeeded, `promote` with no @SNAP at the destination brings that state up.

--control leaves out the restore, which changes no byte of the flock."""

from cluster import cluster
from two_sites import block, get, make, put
from verdict import CONTROL, SetUpFailed, conclude


def scenario():
    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "10ms") as c:
        make(c)
        c.run("copy", "east:shop", "west")
        c.run("launch", "east:shop", "--disks-only")
        put(c, "east:shop", block("tuesday"))
        c.run("stop", "east:shop")
        c.run("snapshot", "east:shop@tuesday")
        if not CONTROL:
            c.run("restore", "east:shop@tuesday")
        copied = c.run("copy", "east:shop", "west")
        if copied["state"] != "done":
            raise SetUpFailed(copied)
        c.dev("link", "cut")
        promoted = c.run("promote", "west:shop", "--force")["snapshot"]
        c.run("launch", "west:shop", "--disks-only")
        right = get(c, "west:shop") == block("tuesday")
        return (
            right,
            f"copy sent the present state as {copied['snapshot']}; promote took {promoted}, which {'has' if right else 'lacks'} its writes",
        )


conclude(scenario)
