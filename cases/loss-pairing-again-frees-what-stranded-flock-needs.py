# Expected to fail: see the README's known issues.
"""Pairing again brings a stranded flock the rest, also if its source has removed it after the move.

The link is cut while the flock arrives, and west gives east up with `site unpair --force`. East is never
told to give anything up, and keeps the data through `gc`. The link heals, the sites are paired again,
and east collects while the rest is crossing. The control leaves out the unpairing."""

from cluster import cluster
from salvaged import BLOCK, MIB, write
from two_sites import exported, jobs, make
from verdict import CONTROL, conclude, need, until


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "10ms", "--link", "1mbit") as c:
        truth = bytearray(make(c, mib=16)["a"]["d"].read_bytes())
        c.run("move", "east:shop", "west", "--disks-only")
        c.run("rm", "east:shop", "--yes")
        write(c, "west:shop", truth, 5 * MIB, BLOCK)

        c.dev("link", "cut")
        if not CONTROL:
            c.run("site", "unpair", "west", "east", "--force")
        c.dev("link", "heal")
        need(lambda: c.works("site", "pair", "east", "west"), 60, "the pairing")
        until(lambda: all(job["ended"] for job in jobs(c, "east")), 15)
        until(lambda: c.run("gc", "east")["bytes_freed"] > MIB, 5, 1)

        c.dev("link", "set", "--link", "1gbit")
        has_arrived = lambda: not c.run("show", "west:shop")["depends_on_source"]  # noqa: E731
        until(lambda: has_arrived() or c.run("status", "west")["damaged"], 60, 0.5)
        if not has_arrived():
            return False, f"the flock never arrives: {c.run('status', 'west')['problems']}"
        is_right = exported(c, "west:shop") == truth
        return is_right, f"all of it arrived; the disk reads right: {is_right}"


conclude(check)
