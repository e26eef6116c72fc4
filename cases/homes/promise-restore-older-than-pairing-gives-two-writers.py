"""A flock that has moved away does not launch again at a site restored from a backup older than the pairing."""

import os

from partitioned_sites import ALL, get, put
from sites_by_hand import main
from verdict import (
    SetUpFailed,
    until,
)

NEW = ["e2", "e3", "e4"]


def trial(sites, control):
    sites.site("east", {"e1": ALL})
    sites.site("west", {"w1": ALL})
    sites.load("east", "shop", {"a": os.urandom(1 << 20)})
    sites.run("site", "backup", "east", "backup.json")
    for name in NEW:
        sites.join("east", name, ALL)
    sites.list_urls("east")
    sites.settle("east")
    if not until(lambda: len(sites.voters("e2")) >= 3, 30):
        raise SetUpFailed("the new nodes do not vote")
    if not control:
        sites.stop("e1")  # It misses the pairing.
    sites.run("site", "pair", "east", "west")
    sites.run(
        "job", "wait", sites.run("move", "east:shop", "west", "--disks-only", "--detach")["job"]
    )
    sites.attempt("launch", "west:shop", "--disks-only")
    put(sites, "west:shop", "west")

    sites.stop("e1", *NEW)
    sites.restore("e1", "backup.json")
    for name in "e1", *NEW:  # The restore takes effect once they are fenced.
        sites.start(name)
    if not until(lambda: sites.status("east"), 40):
        raise SetUpFailed("the restored catalog does not answer")
    for name in NEW:  # Steps 3 and 4. Each of these has seen the pairing.
        sites.stop(name)
        sites.rejoin(name)
        sites.start(name)
    sites.settle("east")
    if not until(lambda: sites.run("launch", "east:shop", "--disks-only"), 15):
        return (
            True,
            f"the launch is refused: {sites.attempt('launch', 'east:shop', '--disks-only')[1]}",
        )
    put(sites, "east:shop", "east")
    put(sites, "west:shop", "west again")
    return (
        False,
        f"both sites take flushed writes: east reads {get(sites, 'east:shop')!r}, west {get(sites, 'west:shop')!r}",
    )


main(trial)
