# Expected to fail: see the known issues in the README.
"""Once a fenced site holds a complete copy from the new home, `show` and `promote` there take that copy, not a snapshot of the writes that were fenced.

--control takes no snapshot at the old home while the link is cut."""

from cluster import cluster
from two_sites import block, get, make, put, snapshots
from verdict import CONTROL, conclude, wait_for


def scenario():
    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "20ms") as c:
        make(c)
        c.run("copy", "east:shop", "west")
        c.run("launch", "east:shop", "--disks-only")
        c.dev("link", "cut")
        c.run("promote", "west:shop", "--force")
        c.run("launch", "west:shop", "--disks-only")
        put(c, "west:shop", block("the new home's work"))
        c.run("protect", "west:shop", "east", "--every", "100h")
        auto = wait_for(
            "west's snapshot",
            lambda: [s for s in snapshots(c, "west:shop") if s.startswith("auto")],
        )[0]
        put(c, "east:shop", block("the old home runs on"))
        if not CONTROL:
            c.run("snapshot", "east:shop@hourly")
        c.dev("link", "heal")
        wait_for("the fence", lambda: c.run("show", "east:shop")["state"] == "copy")
        wait_for(
            "west's copy", lambda: c.run("show", "west:shop")["protection"]["snapshot"] == auto
        )
        said = c.run("show", "east:shop")["protection"]["snapshot"]
        c.dev("link", "cut")
        promoted = c.run("promote", "east:shop", "--force")["snapshot"]
        c.run("launch", "east:shop", "--disks-only")
        holds = get(c, "east:shop")
        right = said == auto and holds == block("the new home's work")
        return (
            right,
            f"west's copy is {auto}; east reports {said} and promotes {promoted}, which holds {holds.rstrip(b'.')[:30]}",
        )


conclude(scenario)
