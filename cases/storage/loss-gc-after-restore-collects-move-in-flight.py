"""The `gc` that ends a catalog restore keeps, or refuses to delete, what a flock running at the other site has yet to fetch."""

import os

from cluster import uris
from nbd import Disk
from sites_by_hand import main
from verdict import (
    SetUpFailed,
    until,
)


def trial(sites, control):
    sites.found_pair()
    sites.load("east", "shop", {"a": os.urandom(16 << 20)})
    sites.run("site", "backup", "east", "backup.json")
    disk, image = (
        Disk(*uris(sites.run("launch", "east:shop", "--disks-only")).values()),
        os.urandom(16 << 20),
    )
    disk.write(0, image)
    disk.flush()
    disk.close()
    sites.run("link", "cap", "east", "west", "2mbit")
    sites.run("move", "east:shop", "west", "--disks-only")

    # East loses its catalog, but no chunk. Steps 1 to 6 of the manual follow.
    sites.restart_restored("e1", "backup.json")
    until(lambda: all(job["ended"] for job in sites.run("job", "ls", "east")["jobs"]), 15)
    sites.run("verify", "east:shop@one")
    if not sites.run("show", "west:shop")["depends_on_source"]:
        raise SetUpFailed("the flock had arrived already")
    print(
        "east:",
        sites.status("east")["problems"],
        [(j["kind"], j["state"]) for j in sites.run("job", "ls", "east")["jobs"]],
    )
    if not control:
        print("gc ->", sites.attempt("gc", "east")[1])
    sites.run("link", "cap", "east", "west", "off")

    if until(lambda: not sites.run("show", "west:shop")["depends_on_source"], 45):
        return Disk(*uris(sites.run("show", "west:shop")).values()).read(
            0, len(image)
        ) == image, "the flock arrived"
    return False, f"the flock at west can never be completed: {sites.status('west')['problems']}"


main(trial)
