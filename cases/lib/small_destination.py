"""A running flock that is copied to a site of 32 MiB."""

import os

from partitioned_sites import ALL, put
from verdict import need


def copy_is_refused_cleanly(sites, mib, copies=0, before=lambda: None, meanwhile=lambda: None):
    """With a limit of no `copies`, it queues until `meanwhile` has returned."""
    sites.site("east", {"e1": ALL})
    sites.found("west", "w1", ALL, more=["--capacity", "32MiB"])
    sites.settle("west")
    sites.run("site", "pair", "east", "west")
    sites.load("east", "shop", {"a": os.urandom(mib << 20)})
    sites.run("launch", "east:shop", "--disks-only")
    put(sites, "east:shop", "new")
    sites.run("job", "limits", "west", "--copies", copies)
    before()
    sites.attempt("copy", "east:shop", "west", "--detach")
    meanwhile()
    sites.run("job", "limits", "west", "--copies", 1)
    need(lambda: sites.run("job", "ls", "east")["jobs"][0].get("code") == "full", 60, "the refusal")
    names = [it["name"] for it in sites.run("show", "east:shop")["snapshots"]]
    return names == ["one"], f"after the refusal the source has {names}"
