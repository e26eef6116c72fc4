"""A site whose nodes all restart while no host name resolves comes back whole. Needs root."""

import os

from named_sites import NamedSites
from sites_by_hand import main
from verdict import enter_namespace, until


def trial(sites, control):  # In the control the names stay.
    store, image = "catalog,storage", os.urandom(8 << 20)
    sites.site("east", {"e1": "catalog,link,storage", "e2": store, "e3": store, "h1": "host"})
    sites.load("east", "shop", {"a": image})
    if not control:
        sites.resolve_only([])
    sites.stop(*sites.nodes)
    for name in sites.nodes:
        sites.start(name)
    if not until(lambda: sites.status("east")["healthy"], 60, 1):
        return False, f"the site is not back: {sites.attempt('status', 'east')[1]!s:.400}"
    launched, said = sites.attempt("launch", "east:shop", "--disks-only", timeout=30)
    return launched and sites.export("east:shop@one") == {"a": image}, f"launch: {launched or said}"


enter_namespace()
main(trial, kind=NamedSites)
