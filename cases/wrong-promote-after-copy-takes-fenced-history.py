# Expected to fail: see the known issues in the README.
"""After a fail-over, `copy` of the present state back to the old home, and `promote` there, bring up that state and not the fenced history."""

from cluster import cluster
from two_sites import block, get, jobs, make, put, snapshots
from verdict import CONTROL, conclude, wait_for


def scenario():
    with cluster("--nodes", 3, "--hosts", 1, "--link-nodes", 1) as c:
        make(c, mib=1)
        c.run("launch", "east:shop", "--disks-only")
        put(c, "east:shop", block("good"))
        c.run("snapshot", "east:shop@good")
        c.run("copy", "east:shop@good", "west")
        c.dev("link", "cut")
        put(c, "east:shop", block("fenced"))
        c.run("snapshot", "east:shop@lost")
        c.run("promote", "west:shop", "--force")
        c.run("launch", "west:shop", "--disks-only")
        if CONTROL:  # Any write at the new home gives the copy a label of its own.
            put(c, "west:shop", block("elsewhere"), 8192)
        present = get(c, "west:shop")
        c.dev("link", "heal")
        wait_for(
            "the fence",
            lambda: (
                c.run("show", "east:shop")["home"] == "west"
                and all(j["state"] == "done" for j in jobs(c, "east") + jobs(c, "west"))
            ),
        )
        print(
            "copy ->",
            c.run("copy", "west:shop", "east")["snapshot"],
            "; east lists",
            snapshots(c, "east:shop"),
        )
        c.dev("link", "cut")
        took = c.run("promote", "east:shop", "--force")["snapshot"]
        c.run("launch", "east:shop", "--disks-only")
        found = get(c, "east:shop")
        return (
            found == present,
            f"west held {present[:8]} when it was copied; promote at east took @{took}, which holds {found[:8]}",
        )


conclude(scenario)
