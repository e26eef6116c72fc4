"""A copy ends the same way at both sites, also if it all arrives with the link cut and only one site hears a cancel. Needs root.

Its snapshot can be used meanwhile, and neither site keeps the data afterwards. In the control nobody cancels."""

import os

from one_site_config import only_reaching
from partitioned_sites import ALL, jobs_end, main
from verdict import need, until

PLANS = {"two": "east", "three": "west", "four": None}  # Which site hears of each copy's cancel.


def cancel_at(s, site, job):
    with only_reaching(site, s.config):
        s.attempt("job", "cancel", job)


def trial(s, control):
    def states(site):
        return {job["snapshot"]: job["state"] for job in s.run("job", "ls", site)["jobs"]}

    def is_emptied(site):
        return s.run("gc", site) and s.status(site)["stored_bytes"] < len(image) / 2

    s.site("east", {"e1": ALL})
    s.site("west", {"w1": ALL})
    s.run("site", "pair", "east", "west")
    image, jobs = os.urandom(1 << 20), {}
    s.load("east", "shop", {"a": image})
    s.run("copy", "east:shop@one", "west")  # So the others need no link.
    s.run("job", "limits", "west", "--copies", 0)
    for name in PLANS:
        s.run("snapshot", f"east:shop@{name}")
        jobs[name] = s.run("copy", f"east:shop@{name}", "west", "--detach")["job"]
        need(lambda: len(states("west")) > len(jobs), 60, "the offer")
    s.cut_link()
    need(lambda: all(states("east")[name] == "stalled" for name in PLANS), 60, "the stall")
    s.run("job", "limits", "west", "--copies", 3)
    need(lambda: all(s.export(f"west:shop@{name}") == {"a": image} for name in PLANS), 60, "them")
    for name, site in PLANS.items():
        if site and not control:
            cancel_at(s, site, jobs[name])
    s.heal()
    for site in ("east", "west"):
        jobs_end(s, site)
        s.run("rm", f"{site}:shop", "--yes")
    east, west = states("east"), states("west")
    is_freed = until(lambda: is_emptied("east") and is_emptied("west"), 60, 1)
    is_right = (east["two"], east["four"]) == ("done" if control else "cancelled", "done")
    return bool(is_right and east == west and is_freed), f"{east=}, {west=}, {is_freed=}"


main(trial)
