"""After `protect` is run again on a flock that has moved out and back, `show` names the standby's complete copy, or soon a new one."""

from cluster import cluster
from two_sites import make, snapshots
from verdict import CONTROL, conclude, need, until


def check():  # In the control the flock does not move.
    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "10ms") as c:

        def copy_at(site):
            return c.run("show", f"{site}:shop")["protection"]["snapshot"]

        def is_quiet():
            open_jobs = ("job", "ls", "--state", "queued,running,stalled")
            return not any(c.run(*open_jobs, site)["jobs"] for site in ("east", "west"))

        make(c, mib=1)
        c.run("launch", "east:shop", "--disks-only")
        c.run("protect", "east:shop", "west", "--every", "24h")
        need(lambda: copy_at("east"), 30, "the first copy")
        for source, to in [] if CONTROL else [("east", "west"), ("west", "east")]:
            c.run("job", "wait", c.run("move", f"{source}:shop", to)["job"])
            need(is_quiet, 30, "the jobs to end")
        before = need(lambda: copy_at("east"), 30, "a copy")

        c.run("protect", "east:shop", "west", "--every", "24h", "--keep-last", 30)
        until(lambda: copy_at("east") and copy_at("west"), 25)
        named = {site: copy_at(site) for site in ("east", "west")}
        holds = "holds" if before in snapshots(c, "west:shop") else "lacks"
        return all(named.values()), f"west {holds} {before}, and `protection` names {named}"


conclude(check)
