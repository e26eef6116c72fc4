"""A home east, its standby west, and a site north that never has the flock."""

from partitioned_sites import ALL, jobs_end
from sites_by_hand import Sites


def copy_and_back_up(sites: Sites, partner_of_north: str) -> None:
    """Founds the sites, copies east:shop to west, and saves east's catalog as backup.json."""
    sites.site("east", {"e1": ALL, "e2": "host"})
    sites.site("west", {"w1": ALL})
    sites.site("north", {"n1": ALL})
    sites.run("site", "pair", "east", "west")
    sites.run("site", "pair", partner_of_north, "north")
    sites.load("east", "shop", {"vm": b"imported".ljust(1 << 20, b".")})
    sites.run("copy", "east:shop@one", "west")
    jobs_end(sites, "east")
    sites.run("site", "backup", "east", "backup.json")
