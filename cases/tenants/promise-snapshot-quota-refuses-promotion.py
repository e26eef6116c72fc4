"""A quota refuses `promote` only for the VMs, and not for the snapshot that saves the writes which it replaces."""

import os

from partitioned_sites import ALL, put
from sites_by_hand import main
from verdict import SetUpFailed


def trial(sites, control):  # In the control the arriving flock is not stopped first.
    sites.site("east", {"e1": ALL})
    sites.site("west", {"w1": ALL})
    sites.run("site", "pair", "east", "west")
    sites.run("project", "set", "west", "default", "--snapshots", 2)
    sites.load("east", "shop", {"a": os.urandom(1 << 20)}, "monday")
    sites.run("copy", "east:shop@monday", "west")
    sites.load("east", "shop", {"a": os.urandom(16 << 20)}, "tuesday", "--update")
    sites.run("launch", "east:shop", "--disks-only")
    sites.run("link", "cap", "east", "west", "1mbit")
    sites.run("move", "east:shop", "west", "--disks-only")
    put(sites, "west:shop", "wednesday")
    if not control:
        sites.run("stop", "west:shop")
    sites.stop("e1")
    if not sites.run("show", "west:shop")["depends_on_source"]:
        raise SetUpFailed("the flock has arrived already")
    worked, said = sites.attempt("promote", "west:shop@monday", "--force")
    return worked, f"promote said {said}"


main(trial)
