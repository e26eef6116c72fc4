"""A site whose host alone has a host name works on over its open connections while DNS is out. Needs root."""

from named_sites import NamedSites, judge_outage
from sites_by_hand import main
from verdict import enter_namespace


def trial(sites, control):  # In the control the name resolves.
    sites.named, store = [4], "catalog,storage"
    sites.site("east", {"e1": "catalog,link,storage", "e2": store, "e3": store, "h1": "host"})
    return judge_outage(sites, is_out=not control)


enter_namespace()
main(trial, kind=NamedSites)
