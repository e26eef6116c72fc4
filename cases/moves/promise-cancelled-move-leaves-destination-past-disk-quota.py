"""A project gets over its quota only by a lowered quota, saved writes, or pruning that was held back.

West has a copy of an 8 MiB flock, under a quota of 10 MiB. The flock is shrunk to 1 MiB, and begins to move there.
The project imports another 8 MiB at west, and cancels the move. With --control it cancels before it imports."""

from api_calls import as_project, must
from cluster import cluster, noise
from verdict import CONTROL, conclude, need

QUOTA = 10 << 20


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--link-nodes", 1) as c:
        acme, vms = as_project(c, "acme"), {"db": {"d": noise(c.scratch / "d.raw", 8)}}
        c.run("project", "set", "west", "acme", "--disk", QUOTA)
        must(acme("import", c.flock_file("east", "shop", vms), "east"))
        must(acme("copy", "east:shop", "west"))
        must(acme("disk", "resize", "east:shop", "db", "d", 1 << 20, "--yes"))
        # The guest has no system, so the move waits for its shutdown.
        must(acme("launch", "east:shop"))
        job = must(acme("move", "east:shop", "west", "--detach", "--timeout", "1h"))["job"]
        need(lambda: must(acme("job", "show", job))["offered"], 60, "the move's admission")
        if CONTROL:
            must(acme("job", "cancel", job))
            need(lambda: not must(acme("show", "west:shop"))["job"], 60, "the move's end")
        acme("import", c.flock_file("west", "mail", vms), "west")
        must(acme("job", "cancel", job))
        need(lambda: not must(acme("show", "west:shop"))["job"], 60, "the move's end")
        used = must(acme("project", "ls", "west"))["projects"][0]["usage"]["disk_bytes"]
        return used <= QUOTA, f"acme uses {used >> 20} MiB at west, with a quota of {QUOTA >> 20}"


conclude(check)
