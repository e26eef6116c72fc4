"""A storage node whose name alone no longer resolves cannot be reached, so it counts as down and collection goes on without it.

Needs root."""

import os

from named_sites import NamedSites
from sites_by_hand import main
from verdict import enter_namespace, need, until


def trial(sites, control):  # In the control every name resolves.
    store = "catalog,storage"
    nodes = {"e1": "catalog,link,storage", "e2": store, "e3": store, "e4": "storage"}
    sites.site("east", {**nodes, "e5": "storage"})
    sites.load("east", "shop", {"a": os.urandom(32 << 20)})
    if not control:
        sites.resolve_only(n for n in sites.named if n != 5)
    sites.stop("e4")  # Any restart ends the old connections.
    sites.start("e4")
    need(lambda: "e4" not in sites.down("east"), 30, "the restart")
    until(lambda: control or "e5" in sites.down("east"), 40, 1)
    gone, status = sites.down("east"), sites.status("east")
    collected, said = sites.attempt("gc", "east", timeout=120)
    return gone == ["e5"] * (not control) and collected, (
        f"down: {gone}; status is {status['state']} {status['problems']}; gc: {said}"
    )


enter_namespace()
main(trial, kind=NamedSites)
