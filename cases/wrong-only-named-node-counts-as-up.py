"""A node whose name no longer resolves counts as down, also if the others have only IP addresses. Needs root."""

from named_sites import NamedSites
from sites_by_hand import main
from verdict import enter_namespace, need, until


def trial(sites, control):  # In the control the name resolves.
    sites.named, store = [4], "catalog,storage"
    sites.site("east", {"e1": "catalog,link,storage", "e2": store, "e3": store, "e4": "storage"})
    if not control:
        sites.resolve_only([])
    sites.stop("e3")  # Any restart ends the old connections.
    sites.start("e3")
    is_down = bool(until(lambda: sites.down("east") == ["e4"], 40, 1))
    status = sites.status("east")
    sites.resolve_only([4])
    need(lambda: not sites.down("east"), 60, "the node to return with its name")
    return is_down != control, f"status is {status['state']} {status['problems']}"


enter_namespace()
main(trial, kind=NamedSites)
