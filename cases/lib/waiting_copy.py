"""A detached copy of an arriving flock, whose cut waits for a block from a site that is down."""

import os
import time

from nbd import Disk
from partitioned_sites import connect
from verdict import need


def begin(sites, stays_connected: bool) -> tuple[str, Disk]:
    """Returns the copy of west:shop, and the client whose write it waits to fold."""
    sites.found_pair()
    sites.load("east", "shop", {"a": os.urandom(48 << 20)})
    sites.run("launch", "east:shop", "--disks-only")
    sites.run("link", "cap", "east", "west", "1mbit")
    sites.run("move", "east:shop", "west")
    sites.stop("e1")
    disk = connect(sites, "west:shop")
    disk.write(40 << 20, b"x" * 512)
    disk.flush()
    if not stays_connected:
        disk.close()
    job = sites.run("copy", "west:shop", "east", "--detach")["job"]
    time.sleep(2)
    return job, disk


def is_still_made(sites, job: str, refusal: str) -> tuple[bool, str]:
    """Brings the source back, and returns the verdict on the copy."""
    sites.start("e1")
    need(lambda: sites.run("link", "cap", "east", "west", "off"), 60, "the link")
    view = need(lambda: (it := sites.run("job", "show", job))["ended"] and it, 90, "the copy's end")
    return view["state"] == "done", f"{refusal}. The copy is {view['state']}: {view['error']}"
