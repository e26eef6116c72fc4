"""A schedule's small copy passes the queue of `job limits --copies`, unless the limit is zero. Its large one waits there.

In the control the queue has room for all."""

import os

from cluster import cluster
from two_sites import block, exported, jobs, make, put, snapshots
from verdict import CONTROL, conclude, need, until

os.environ["FLOCKSHIFT_PROJECT"] = "acme"


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--link-nodes", 1, "--rtt", "10ms") as c:

        def arrived(flock):
            return snapshots(c, f"west:{flock}")

        def states(flock):
            return [it["state"] for it in jobs(c, "west") if it["flock"] == flock]

        def protect(flock):
            c.run("protect", f"east:{flock}", "west", "--every", "24h")
            need(lambda: CONTROL or "queued" in states(flock), 60, f"the copy of {flock} to queue")

        for flock, mib in ("shop", 40), ("tiny", 1), ("large", 40), ("slow", 40):
            make(c, flock, mib)
        c.run("copy", "east:shop@base", "west")
        c.run("launch", "east:shop", "--disks-only")
        put(c, "east:shop", block("new"))
        c.run("job", "limits", "west", "--copies", 9 if CONTROL else 0)
        protect("tiny")
        c.run("job", "limits", "west", "--copies", 9 if CONTROL else 1)
        need(lambda: arrived("tiny"), 60, "the copy of tiny")

        c.dev("link", "set", "--link", "1mbit")
        c.run("copy", "east:slow@base", "west", "--detach")
        need(lambda: "running" in states("slow"), 60, "a copy to take the place")
        protect("large")
        c.run("protect", "east:shop", "west", "--every", "24h")
        if not (copies := until(lambda: arrived("shop")[1:], 90)):
            return False, "the small copy has not arrived"
        if exported(c, f"west:shop@{copies[0]}")[:4096] != block("new"):
            return False, "the small copy lacks the write"
        return CONTROL or "queued" in states("large"), f"the large copy is {states('large')}"


conclude(check)
