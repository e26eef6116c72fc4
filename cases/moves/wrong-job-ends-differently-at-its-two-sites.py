"""A copy ends the same way at both sites, also if the link is cut just as all has arrived, and its destination is told to cancel it.

One copy is cancelled at the source too. In the control the destination is not told."""

import time

from cluster import cluster
from one_site_config import only_reaching
from two_sites import attempt, jobs, make
from verdict import CONTROL, conclude, need


def ends(c, name, delay_s, cancellers):
    def view(site):
        return next((it for it in jobs(c, site) if it["job"] == job), None)

    c.run("job", "limits", "west", "--copies", 0)
    c.run("snapshot", f"east:shop@{name}")
    job = c.run("copy", f"east:shop@{name}", "west", "--detach")["job"]
    need(lambda: view("west"), 60, "the offer")
    if "east" in cancellers:
        c.dev("link", "cut")
    c.run("job", "limits", "west", "--copies", 1)
    need(lambda: not view("west")["step"].startswith(("waiting", "copying")), 60, "it", 0.02)
    time.sleep(delay_s)
    c.dev("link", "cut")
    for site in cancellers:
        with only_reaching(site, c.home / "config.toml"):
            attempt(c, "job", "cancel", job)
    c.dev("link", "heal")
    need(lambda: view("east")["ended"] and view("west")["ended"], 60, "its end")
    return view("east")["state"], view("west")["state"]


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "800ms") as c:
        make(c, mib=1)
        c.run("copy", "east:shop@base", "west")  # So the others need no link.
        west = [] if CONTROL else ["west"]
        # The cut has to fall between the destination's report and the source's reply.
        seen = [ends(c, f"try{n}", 0.3 * n, west) for n in range(4)]
        seen.append(ends(c, "both", 0, ["east", *west]))
        return all(east == west for east, west in seen), f"at east and west they ended as {seen}"


conclude(check)
