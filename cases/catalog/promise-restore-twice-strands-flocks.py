"""After a second catalog restore, a flock that never left the site launches once the paired site has been asked."""

import os

from sites_by_hand import main
from verdict import (
    SetUpFailed,
    until,
)


def restore(sites, backup):
    sites.stop("e1")
    sites.restore("e1", backup)
    sites.start("e1")
    sites.settle("east")
    if not until(
        lambda: all(
            job["state"] in ("done", "failed") for job in sites.run("job", "ls", "east")["jobs"]
        ),
        40,
    ):
        raise SetUpFailed(f"jobs are still open: {sites.run('job', 'ls', 'east')}")


def trial(sites, control):
    sites.found_pair()
    sites.load("east", "shop", {"a": os.urandom(2 << 20)})
    sites.run("copy", "east:shop@one", "west")  # The standby copy.
    sites.run("site", "backup", "east", "older.json")
    sites.run("snapshot", "east:shop@two")
    sites.run("site", "backup", "east", "newer.json")
    if not control:
        restore(sites, "older.json")
    restore(sites, "newer.json")  # "Run gc once you are sure that no newer backup exists."
    if until(lambda: sites.run("launch", "east:shop", "--disks-only"), 15):
        return True, "the flock launched"
    print(sites.run("ls", "east"), sites.run("ls", "west"), sep="\n")
    return (
        False,
        f"the flock has no home at either site: {sites.attempt('launch', 'east:shop', '--disks-only')[1]}",
    )


main(trial)
