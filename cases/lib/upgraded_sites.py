"""Upgrades sites that were founded on the last release, as the changelog says to."""

from functools import partial

from cluster import binary
from sites_by_hand import Sites
from verdict import need


def upgrade(sites: Sites) -> None:
    """Restarts every node on this release, also those that were down."""
    sites.stop(*sites.nodes)
    sites.program = binary()
    for name in sites.nodes:
        sites.start(name)
    for site in {node["site"] for node in sites.nodes.values()}:
        need(partial(sites.status, site), 60, f"{site} to start")
