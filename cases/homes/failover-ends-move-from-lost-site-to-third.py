"""A failover takes a flock that east was moving to north when it was lost, and north then refuses the hand-over.

In the control east has begun no move."""

import os

from chained_sites import mesh
from failed_over import FAILOVER, run_plan, served
from sites_by_hand import Sites, main
from verdict import need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    mesh(s, "east", "west", "north")
    s.load("east", "shop", {"db": os.urandom(16 << 20)})
    s.run("launch", "east:shop", "--disks-only")
    s.run("copy", "east:shop", "west")
    s.run("link", "cap", "east", "north", "1mbit")
    if not control:
        s.run("move", "east:shop", "north", "--when", "complete", "--detach")
        need(lambda: s.run("show", "north:shop"), 30, "the offer")
    s.stop("east1")
    report = run_plan(s, *FAILOVER)
    if report["state"] != "done":
        return False, f"the failover did: {report['flocks']}"
    s.start("east1")
    until(lambda: s.run("show", "east:shop")["state"] == "copy", 60)
    shown = [site for site in ("east", "west", "north") if s.attempt("show", f"{site}:shop")[0]]
    homes = [site for site in shown if s.run("show", f"{site}:shop")["state"] != "copy"]
    return homes == ["west"] and bool(served(s, "west:shop")), f"it lives at {homes}"


main(trial)
