# Takes 3 minutes
"""Moved flocks are served at one site or the other, also if one of the destination's three link nodes cannot reach one host."""

import os

from nbd import NbdError
from partitioned_sites import connect, main
from verdict import Refused, until

FLOCKS = [f"shop{n}" for n in range(24)]


def trial(sites, control):
    sites.site("east", {"e1": "catalog,link,storage,host"})
    sites.site(
        "west",
        {"w1": "catalog,link,storage", "w2": "link", "w3": "link", "h1": "host", "h2": "host"},
    )
    sites.run("site", "pair", "east", "west")
    for flock in FLOCKS:
        sites.load("east", flock, {"db": os.urandom(1 << 16)})
        sites.run("launch", f"east:{flock}", "--disks-only")
    if not control:
        sites.cut(["w2"], ["h1"])
    for flock in FLOCKS:
        sites.run("move", f"east:{flock}", "west", "--detach")

    def open_jobs():
        return [job for job in sites.run("job", "ls", "east")["jobs"] if not job["ended"]]

    def is_served(flock):
        try:
            connect(sites, flock, 5).close()
        except (OSError, NbdError, Refused, TypeError):
            return False
        return True

    until(lambda: not open_jobs(), 90, 1)
    stuck = open_jobs()
    down = [
        job
        for job in stuck
        if not any(is_served(f"{site}:{job['flock']}") for site in ("east", "west"))
    ]
    for job in down[:1]:
        print(
            "launch:", sites.attempt("launch", f"west:{job['flock']}", "--disks-only", timeout=30)
        )
    return not down, (
        f"after 90 s, {len(stuck)} moves are open and {len(down)} flocks are served at neither site: "
        f"{[(job['step'], job['error']) for job in down[:1]]}"
    )


main(trial)
