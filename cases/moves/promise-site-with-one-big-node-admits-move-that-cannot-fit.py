"""A move that cannot fit is refused before any guest stops, also if one of the destination's nodes has more disks than the rest."""

import os

from partitioned_sites import ALL
from sites_by_hand import main
from verdict import until


def trial(sites, control):  # In the control all four nodes are in one rack.
    sites.site("east", {"e1": ALL})
    big = ("--rack", "r1", "--capacity", "128MiB", "--weight", 8)
    sites.found("west", "w1", ALL, more=big)
    for name, rack in {"w2": "r1", "w3": "r1", "w4": "r1" if control else "r2"}.items():
        sites.join("west", name, "storage", more=("--rack", rack, "--capacity", "32MiB"))
    sites.settle("west")
    sites.run("site", "pair", "east", "west")
    sites.load("east", "shop", {"a": os.urandom(64 << 20)})
    sites.run("launch", "east:shop", "--disks-only")
    moved, said = sites.attempt("move", "east:shop", "west", "--disks-only")
    if not moved:
        return "too full" in said, f"the move was refused: {said}"
    ended = until(lambda: sites.run("job", "show", said["job"])["ended"], 30, 1)
    job, status = sites.run("job", "show", said["job"]), sites.status("west")
    return bool(ended), (
        f"64 MiB were handed to a site with room for 42. The flock is {sites.run('show', 'east:shop')['state']} "
        f"at east, its job is {job['state']}, and west says {status['problems']}"
    )


main(trial)
