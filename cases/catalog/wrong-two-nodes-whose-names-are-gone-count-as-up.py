"""Two of five nodes whose names no longer resolve count as up only while they can be reached. Needs root."""

from named_sites import NamedSites, judge_lost_names
from sites_by_hand import main
from verdict import enter_namespace


def trial(sites, control):  # In the control only one name goes.
    store = "catalog,storage"
    voters = {"e1": "catalog,link,storage", "e2": store, "e3": store}
    sites.site("east", {**voters, "e4": "storage", "e5": "storage"})
    sites.resolve_only([1, 2, 3, 4] if control else [1, 2, 3])
    return judge_lost_names(sites, ["e5"] if control else ["e4", "e5"], restarted="e3")


enter_namespace()
main(trial, kind=NamedSites)
