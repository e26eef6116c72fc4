"""A copy that is refused for lack of room leaves no snapshot at the source, also if it had to queue first."""

import os

from partitioned_sites import ALL, put
from sites_by_hand import main
from verdict import need


def trial(sites, control):  # In the control it does not queue.
    sites.site("east", {"e1": ALL})
    sites.found("west", "w1", ALL, more=["--capacity", "32MiB"])
    sites.settle("west")
    sites.run("site", "pair", "east", "west")
    sites.load("east", "shop", {"a": os.urandom(48 << 20)})
    sites.run("launch", "east:shop", "--disks-only")
    put(sites, "east:shop", "new")
    sites.run("job", "limits", "west", "--copies", int(control))
    sites.attempt("copy", "east:shop", "west", "--detach")
    sites.run("job", "limits", "west", "--copies", 1)
    need(lambda: sites.run("job", "ls", "east")["jobs"][0].get("code") == "full", 60, "the refusal")
    names = [it["name"] for it in sites.run("show", "east:shop")["snapshots"]]
    return names == ["one"], f"after the refusal the source has {names}"


main(trial)
