"""An outage of DNS does not take down a site's only active host, while two others are in maintenance. Needs root."""

from named_sites import NamedSites, judge_outage
from sites_by_hand import main
from verdict import enter_namespace


def trial(sites, control):  # In the control the name resolves.
    sites.named, store = [4], "catalog,storage"
    hosts = dict.fromkeys(("h1", "h2", "h3"), "host")
    sites.site("east", {"e1": "catalog,link,storage", "e2": store, "e3": store, **hosts})
    for host in ("h2", "h3"):
        sites.run("node", "maintenance", "east", host, "on")
    return judge_outage(sites, is_out=not control)


enter_namespace()
main(trial, kind=NamedSites)
