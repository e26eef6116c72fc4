# Expected to fail: see the known issues in the README.
"""A script that repeats a refused command with one `--request-id` gets through once the cause is gone, also with the command line of 0.6.0.

The upgrade steps leave that command line in use until all nodes are done, and it cannot send `Flockshift-Asked`.
"""

from cluster import old_release
from sites_by_hand import main
from verdict import SetUpFailed

OLD = old_release("06ac382")


def trial(sites, control):
    if control:
        sites.program = OLD
    sites.site("east", {"e1": "catalog,link,storage,host"})
    sites.load("east", "shop", {"vm": b"x" * 4096})
    sites.run("launch", "east:shop", "--disks-only")
    restore = ("restore", "east:shop@one", "--request-id", "night-42")
    if sites.attempt(*restore, program=OLD)[0]:
        raise SetUpFailed("a running flock was restored")
    sites.run("stop", "east:shop")
    worked, reply = sites.attempt(*restore, program=OLD)
    return (
        worked,
        f"the flock is {sites.run('show', 'east:shop')['state']}, and the repeat gave: {reply}",
    )


main(trial)
