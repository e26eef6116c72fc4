"""A flock that moved away and back since the backup runs at the restored site, also if the move back is still parting.

In the control that move has ended before the catalog is lost."""

import os

from partitioned_sites import ALL, jobs_end
from sites_by_hand import main
from verdict import need, until


def trial(sites, control):
    def state():
        return sites.run("show", "east:shop")["state"]

    move = ("move", "--disks-only", "--force")
    sites.site("east", {"e1": ALL, "e2": "storage", "e3": "storage"})
    sites.site("west", {"w1": ALL})
    sites.run("site", "pair", "east", "west")
    sites.load("east", "shop", {"vm": os.urandom(1 << 20)})
    sites.run("site", "backup", "east", "backup.json")
    sites.run("job", "wait", sites.run(*move, "east:shop", "west", "--detach")["job"])
    sites.run("stop", "west:shop", "--force")
    sites.load("west", "shop", {"vm": os.urandom(16 << 20)}, "two", "--update")
    sites.run("launch", "west:shop", "--disks-only")
    if not control:
        sites.run("link", "cap", "west", "east", "1mbit")
    sites.run(*move, "west:shop", "east")
    if control:
        jobs_end(sites, "west")
    sites.stop("e1")
    sites.restore("e1", "backup.json")
    sites.stop("e2", "e3")
    sites.start("e1")  # The flock waits for the others.
    need(state, 60, "the restored catalog")
    jobs_end(sites, "west", 90)
    until(lambda: state() == "copy", 5)
    sites.start("e2"), sites.start("e3")
    if state() != "copy" and until(lambda: sites.run("launch", "east:shop", "--disks-only"), 90, 1):
        return True, "east launches it"
    return False, f"east has it as {state()}, and west as {sites.run('show', 'west:shop')['state']}"


main(trial)
