"""A site whose nodes have host names works on while those names do not resolve, and that is its only problem.

Needs root."""

import os

from named_sites import NamedSites, nameless
from sites_by_hand import main
from verdict import enter_namespace, need, until


def trial(sites, control):
    def restart_flock():
        sites.run("launch", "east:shop", "--disks-only", timeout=20)
        return sites.run("stop", "east:shop", timeout=20)

    store = "catalog,storage"
    sites.site("east", {"e1": "catalog,link,storage", "e2": store, "e3": store, "h1": "host"})
    sites.load("east", "shop", {"a": os.urandom(8 << 20)})
    need(restart_flock, 30, "a launch")
    if not control:
        sites.resolve_only([])
    # A node has itself dialled every 10 s, and gives up 2 s after a failure.
    until(lambda: "h1" in sites.down("east") and len(sites.down("east")) > 2, 25, 1)
    are_named = until(lambda: nameless(sites) == ([] if control else list(sites.nodes)), 15, 1)
    status = sites.status("east")
    others = [problem for problem in status["problems"] if "DNS" not in problem]
    launched, said = sites.attempt("launch", "east:shop", "--disks-only", timeout=30)
    return launched and are_named and status["healthy"] and not others, (
        f"every node runs; the problems are {status['problems']}; launch: {launched or said}"
    )


enter_namespace()
main(trial, kind=NamedSites)
