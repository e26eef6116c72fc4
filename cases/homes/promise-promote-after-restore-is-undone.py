"""A `promote --force` at a restored site holds: the other site is fenced when it returns, not the promoted one."""

import os

from cluster import uris
from nbd import Disk
from sites_by_hand import main
from verdict import (
    SetUpFailed,
    until,
)


def write(sites, flock, text):
    disk = Disk(*uris(sites.run("show", flock)).values(), timeout=20)
    disk.write(0, text.encode().ljust(4096, b"."))
    disk.flush()
    disk.close()


def idle(sites, site):
    return all(job["ended"] for job in sites.run("job", "ls", site)["jobs"])


def trial(sites, control):
    sites.found_pair()
    sites.load("east", "shop", {"a": os.urandom(1 << 20)})
    sites.run("copy", "east:shop@one", "west")
    sites.run("site", "backup", "east", "backup.json")
    # A fail-over to west, which east hears of.
    sites.run("promote", "west:shop", "--force")
    sites.run("launch", "west:shop", "--disks-only")
    if not until(lambda: idle(sites, "west") and idle(sites, "east"), 30):
        raise SetUpFailed("the promotion did not reach east")
    write(sites, "west:shop", "west, before it was lost")
    if control:
        sites.run("site", "backup", "east", "backup.json")
    sites.stop("w1", "e1")
    sites.restore("e1", "backup.json")
    sites.start("e1")
    sites.settle("east")
    if not until(lambda: sites.run("promote", "east:shop", "--force"), 30):
        raise SetUpFailed("promote was refused")
    sites.run("launch", "east:shop", "--disks-only")
    write(sites, "east:shop", "east, after the last promotion")
    sites.start("w1")
    sites.settle("west")
    until(lambda: idle(sites, "west") and idle(sites, "east"), 30)
    states = {site: sites.run("show", f"{site}:shop")["state"] for site in ("east", "west")}
    print([(job["kind"], job["state"]) for job in sites.run("job", "ls", "east")["jobs"]])
    return states == {
        "east": "running",
        "west": "copy",
    }, f"after the last promotion, at east, and west's return: {states}"


main(trial)
