"""A storage node whose name alone no longer resolves counts as up only while it can be reached, and collection goes on.

Needs root."""

import os

from named_sites import NamedSites, judge_lost_names
from sites_by_hand import main
from verdict import enter_namespace


def trial(sites, control):  # In the control every name resolves.
    store = "catalog,storage"
    nodes = {"e1": "catalog,link,storage", "e2": store, "e3": store, "e4": "storage"}
    sites.site("east", {**nodes, "e5": "storage"})
    sites.load("east", "shop", {"a": os.urandom(32 << 20)})
    if not control:
        sites.resolve_only(n for n in sites.named if n != 5)
    return judge_lost_names(sites, [] if control else ["e5"], restarted="e4")


enter_namespace()
main(trial, kind=NamedSites)
