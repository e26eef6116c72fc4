"""A move to a site whose hosts are all in maintenance or draining is refused, or waits, while the flock runs on at its source."""

import os
import time

from sites_by_hand import main
from verdict import (
    until,
)

ALL = "catalog,link,storage,host"


def serves(sites, site):
    shown, view = sites.attempt("show", f"{site}:shop")
    return shown and any(vm["state"] == "serving" for vm in view["vms"])


def trial(sites, control):
    sites.site("east", {"e1": ALL})
    sites.site("west", {"w1": "catalog,link,storage", "h1": "host", "h2": "host"})
    sites.run("site", "pair", "east", "west")
    sites.load("east", "shop", {"a": os.urandom(1 << 20)})
    sites.run("launch", "east:shop", "--disks-only")
    sites.run("node", "drain", "west", "h1")
    if not control:
        sites.run("node", "maintenance", "west", "h2", "on")
    print("--dry-run passes:", sites.attempt("move", "east:shop", "west", "--dry-run")[0])
    queued, job = sites.attempt("move", "east:shop", "west", "--detach")
    if not queued:
        return True, f"the move was refused: {job}"
    time.sleep(5)
    if until(lambda: serves(sites, "east") or serves(sites, "west"), 35):
        return True, "the flock is served"
    shown = sites.run("job", "show", job["job"])
    print("job cancel:", sites.attempt("job", "cancel", job["job"]))
    print(
        "states:", {site: sites.run("show", f"{site}:shop")["state"] for site in ("east", "west")}
    )
    return (
        False,
        f"the flock has been down at both sites for 40 s; the move is {shown['state']}, {shown['step']}: {shown['error']}",
    )


main(trial)
