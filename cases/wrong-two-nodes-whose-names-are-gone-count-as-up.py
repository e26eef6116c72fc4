# Expected to fail: see the known issues in the README.
"""Two of five nodes whose names no longer resolve count as down, as one does. Needs root."""

from named_sites import NamedSites
from sites_by_hand import main
from verdict import enter_namespace, until


def trial(sites, control):  # In the control only one name goes.
    store = "catalog,storage"
    voters = {"e1": "catalog,link,storage", "e2": store, "e3": store}
    sites.site("east", {**voters, "e4": "storage", "e5": "storage"})
    sites.resolve_only([1, 2, 3, 4] if control else [1, 2, 3])
    sites.stop("e3")  # Any restart ends the old connections.
    sites.start("e3")
    is_down = until(lambda: sites.down("east") == (["e5"] if control else ["e4", "e5"]), 40, 1)
    return is_down, f"the problems are {sites.status('east')['problems']}"


enter_namespace()
main(trial, kind=NamedSites)
