"""A node whose name no longer resolves counts as up only while it can be reached, also if the others have only IP addresses. Needs root."""

from named_sites import NamedSites, judge_lost_names
from sites_by_hand import main
from verdict import enter_namespace


def trial(sites, control):  # In the control the name resolves.
    sites.named, store = [4], "catalog,storage"
    sites.site("east", {"e1": "catalog,link,storage", "e2": store, "e3": store, "e4": "storage"})
    if not control:
        sites.resolve_only([])
    return judge_lost_names(sites, [] if control else ["e4"], restarted="e3")


enter_namespace()
main(trial, kind=NamedSites)
