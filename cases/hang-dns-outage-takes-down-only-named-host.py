"""A site whose host alone has a host name works on over its open connections while DNS is out. Needs root."""

import os

from named_sites import NamedSites
from sites_by_hand import main
from verdict import enter_namespace, until


def trial(sites, control):  # In the control the name resolves.
    sites.named, store = [4], "catalog,storage"
    sites.site("east", {"e1": "catalog,link,storage", "e2": store, "e3": store, "h1": "host"})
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
