"""An outage of DNS does not take down a site's only active host, while two others are in maintenance. Needs root."""

import os

from named_sites import NamedSites
from sites_by_hand import main
from verdict import enter_namespace, until


def trial(sites, control):  # In the control the name resolves.
    sites.named, store = [4], "catalog,storage"
    hosts = dict.fromkeys(("h1", "h2", "h3"), "host")
    sites.site("east", {"e1": "catalog,link,storage", "e2": store, "e3": store, **hosts})
    for host in ("h2", "h3"):
        sites.run("node", "maintenance", "east", host, "on")
    sites.load("east", "shop", {"a": os.urandom(1 << 20)})
    sites.run("launch", "east:shop", "--disks-only")
    sites.run("stop", "east:shop")
    if not control:
        sites.resolve_only([])
    gone = until(lambda: sites.down("east"), 25, 1)
    launched, said = sites.attempt("launch", "east:shop", "--disks-only", timeout=30)
    return launched and not gone, f"every node runs; down: {gone}; launch: {launched or said}"


enter_namespace()
main(trial, kind=NamedSites)
