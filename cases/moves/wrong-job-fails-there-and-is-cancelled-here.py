"""A move that fails at its destination, while it is cancelled at its source behind a cut link, ends as its source says.

Until the link heals the destination shows no outcome. In the control nobody cancels it."""

from cluster import cluster
from one_site_config import only_reaching
from two_sites import jobs, make
from verdict import CONTROL, conclude, need


def check():
    with cluster("--nodes", 1, "--hosts", 1) as c:

        def view(site):
            return next(it for it in jobs(c, site) if it["job"] == job)

        make(c, mib=1)
        c.run("copy", "east:shop@base", "west")
        c.run("job", "limits", "west", "--copies", 0)
        job = c.run("move", "east:shop", "west", "--disks-only", "--when", "complete", "--detach")
        job = job["job"]
        need(lambda: view("east")["offered"], 60, "the offer")
        c.dev("link", "cut")
        with only_reaching("west", c.home / "config.toml"):
            c.run("promote", "west:shop@base", "--force")
        if not CONTROL:
            with only_reaching("east", c.home / "config.toml"):
                c.run("job", "cancel", job)
        seen = [view("west")["state"]]
        c.dev("link", "heal")
        need(lambda: view("east")["ended"] and view("west")["ended"], 60, "its end")
        seen += [view("east")["state"], view("west")["state"]]
        outcome = "failed" if CONTROL else "cancelled"
        return seen == ["unknown", outcome, outcome], f"west, then east and west: {seen}"


conclude(check)
