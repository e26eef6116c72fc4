# Expected to fail: see the known issues in the README.
"""A move that was queued before a `promote` either ends, or still guards its flock; it never runs for ever or locks the other site.

--control queues the move after the promotion."""

import os
import time

from cluster import cluster
from two_sites import attempt, make, put
from verdict import CONTROL, conclude


def scenario():
    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "20ms", "--link", "20mbit") as c:
        make(c, mib=2)
        c.run("copy", "east:shop", "west")
        c.run("disk", "resize", "east:shop", "a", "d", "64MiB")
        c.run("launch", "east:shop", "--disks-only")
        put(c, "east:shop", os.urandom(32 << 20))
        c.run("move", "east:shop", "west", "--force")
        c.dev("link", "cut")

        def back():
            return c.run("move", "west:shop", "east", "--disks-only", "--force", "--detach")["job"]

        job = None if CONTROL else back()
        c.run("promote", "west:shop", "--force")
        job = job or back()
        time.sleep(2)
        removed, _refusal = attempt(c, "rm", "west:shop", "-y")
        c.dev("link", "set", "--link", "1gbit")
        c.dev("link", "heal")
        _, _error = attempt(c, "job", "wait", job, "--timeout", "45s")
        view = c.run("job", "show", job)
        locked = c.run("show", "east:shop")["job"]
        right = bool(view["ended"]) and not locked
        return (
            right,
            f"rm was {'accepted' if removed else 'refused'}; the move is {view['state']} ({view['step']}); east's flock is held by {locked}",
        )


conclude(scenario)
