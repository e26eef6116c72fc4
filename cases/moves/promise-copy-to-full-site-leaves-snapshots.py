"""A copy that its destination refuses for lack of room leaves no snapshot at the source, as one refused for a quota does not."""

import os

from partitioned_sites import ALL, put
from sites_by_hand import main
from verdict import need


def trial(sites, control):  # In the control it is the destination's quota that refuses.
    sites.site("east", {"e1": ALL})
    sites.found("west", "w1", ALL, more=["--capacity", "32MiB"])
    sites.settle("west")
    sites.run("site", "pair", "east", "west")
    if control:
        sites.run("project", "set", "west", "default", "--snapshots", 0)
    sites.load("east", "shop", {"a": os.urandom(48 << 20)})
    sites.run("launch", "east:shop", "--disks-only")
    for number in range(3):
        put(sites, "east:shop", str(number))
        need(lambda: not sites.attempt("copy", "east:shop", "west")[0], 0, "a refusal")
    names = [it["name"] for it in sites.run("show", "east:shop")["snapshots"]]
    return names == ["one"], f"after three refused copies the source has {names}"


main(trial)
