"""A site works on over its open connections while only its catalog nodes' names resolve. Needs root."""

import os

from named_sites import NamedSites
from sites_by_hand import main
from verdict import enter_namespace, until


def trial(sites, control):  # In the control every name resolves.
    voters = {"c1": "catalog,link", "c2": "catalog", "c3": "catalog"}
    sites.site("east", {**voters, "s1": "storage", "s2": "storage", "s3": "storage", "h1": "host"})
    sites.load("east", "shop", {"a": os.urandom(8 << 20)})
    sites.run("launch", "east:shop", "--disks-only")
    sites.run("stop", "east:shop")
    if not control:
        sites.resolve_only([1, 2, 3])
    # A node has itself dialled every 10 s, and gives up 2 s after a failure.
    until(lambda: len(sites.down("east")) == 4, 25, 1)
    gone = sites.down("east")
    launched, said = sites.attempt("launch", "east:shop", "--disks-only", timeout=30)
    return launched and not gone, f"every node runs; {gone} are down; launch: {launched or said}"


enter_namespace()
main(trial, kind=NamedSites)
