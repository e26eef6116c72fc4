"""A flock that was promoted at its source is not fenced by an earlier promotion at a site that has since deleted it.

The control swaps the sites, and changes nothing else.
"""

import os
import time

from cluster import cluster
from two_sites import attempt, block, jobs, make, put
from verdict import (
    CONTROL,
    conclude,
    wait_for,
)


def scenario():
    source, target = ("west", "east") if CONTROL else ("east", "west")
    with cluster("--nodes", 3, "--hosts", 1) as c:
        make(c, mib=32, site=source)
        c.run("copy", f"{source}:shop@base", target)
        c.run("launch", f"{source}:shop", "--disks-only")
        put(c, f"{source}:shop", os.urandom(24 << 20))
        c.dev("link", "set", "--link", "10mbit")
        c.run("move", f"{source}:shop", target, "--disks-only")
        c.dev("link", "cut")
        # The first try: go back to the old copy at the destination, as moves.md says.
        print(c.run("promote", f"{target}:shop", "--force"))
        time.sleep(2)
        # That is too old, so give it up, and take the flock back at the source, as moves.md also says.
        print(c.run("rm", f"{target}:shop", "--yes"))
        print(c.run("promote", f"{source}:shop", "--force"))
        c.run("launch", f"{source}:shop", "--disks-only")
        put(c, f"{source}:shop", block("production"))
        c.dev("link", "set", "--link", "1gbit")
        c.dev("link", "heal")
        wait_for(
            "the promotions to be told",
            lambda: all(
                j["ended"] for s in (source, target) for j in jobs(c, s) if j["kind"] == "promote"
            ),
        )
        time.sleep(3)
        states = {
            site: (attempt(c, "show", f"{site}:shop")[0] or {}).get("state", "absent")
            for site in (source, target)
        }
        print([(s, j["kind"], j["state"], j["error"]) for s in states for j in jobs(c, s)])
        print(attempt(c, "launch", f"{source}:shop", "--disks-only")[1])
        return states[
            source
        ] == "running", f"{source} was promoted last, and after healing the flock is {states}"


conclude(scenario)
