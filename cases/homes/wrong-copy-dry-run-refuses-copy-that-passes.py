"""`copy --dry-run` of a running flock passes if the copy does: here the newest snapshot is the present state, and the quota is full."""

from cluster import cluster
from two_sites import attempt, block, make, put
from verdict import CONTROL, conclude


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "10ms", "--cache", "64MiB") as c:
        make(c, "f", 1)
        c.run("launch", "east:f", "--disks-only")
        put(c, "east:f", block("x"))
        c.run("snapshot", "east:f@s")
        c.run("project", "set", "east", "default", "--snapshots", 3 if CONTROL else 2)
        dry, real = (
            attempt(c, "copy", "east:f", "west", *flag, timeout=30)[1]
            for flag in (["--dry-run"], [])
        )
        return bool(dry) == bool(real), f"the dry run: {dry or 'ok'}; the copy: {real or 'ok'}"


conclude(check)
