"""Collection goes on while a site's storage nodes are upgraded from 0.6.0 one by one, also while a flock is arriving."""

import os
import signal

from cluster import binary, old_release
from partitioned_sites import ALL
from sites_by_hand import main
from verdict import need


def upgrade(sites, site, name):
    need(lambda: sites.run("node", "ok-to-stop", site, name, "--restart"), 60, "ok-to-stop")
    sites.run("node", "maintenance", site, name, "on")
    sites.stop(name, how=signal.SIGTERM)
    sites.start(name, binary())
    need(lambda: sites.run("node", "maintenance", site, name, "off"), 60, "the site")
    sites.settle(site)


def trial(sites, control):  # In the control the move has ended before the upgrade.
    sites.site("east", {"e1": ALL})
    storage = {f"w{n}": "catalog,storage" for n in (2, 3, 4)}
    sites.site("west", {"w1": "catalog,link,storage,host", **storage})
    sites.run("site", "pair", "east", "west")
    sites.load("east", "shop", {"a": os.urandom(32 << 20)})
    if not control:
        sites.run("link", "cap", "east", "west", "1mbit")
    job = sites.run("move", "east:shop", "west", "--disks-only")["job"]
    if control:
        sites.run("job", "wait", job)
    sites.run("gc", "west")

    upgrade(sites, "west", "w1")
    cycles = [sites.attempt("gc", "west") for _ in range(3)]
    failures = [said for worked, said in cycles if not worked]
    return not failures, f"{len(failures)} of 3 cycles failed: {failures[-1:]}"


main(trial, old_release("06ac382"))
