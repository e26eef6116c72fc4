#!/usr/bin/env python3.11
"""A copy that a clone runs on is not cancelled by a link node that has gone back to 0.6.0 (with --join: has joined with it)."""

import os
import sys
import time

from cluster import binary, old_release, uris
from nbd import Disk, NbdError
from sites_by_hand import main

OLD = old_release("06ac382")
MIB = 1 << 20


def trial(sites, control):
    sites.site("east", {"e1": "catalog,link,storage"})
    sites.site("west", {"s1": "catalog,link,storage", "h1": "host", "l1": "link"})
    sites.run("site", "pair", "east", "west")
    image = os.urandom(32 * MIB)
    sites.load("east", "shop", {"a": image})
    sites.run("link", "cap", "east", "west", "2mbit")
    job = sites.run("copy", "east:shop@one", "west", "--detach")["job"]
    time.sleep(3)
    uri = uris(sites.run("launch", "west:shop@one", "--as", "clone", "--disks-only"))["a", "root"]
    disk = Disk(uri, 30)
    disk.write(0, b"saved".ljust(4096))
    disk.flush()

    program, name = binary() if control else OLD, "l1"
    if "--join" in sys.argv:
        name = "l2"
        sites.describe("west", name, "link")
        sites.rejoin(name, program=program)
    else:
        sites.stop(name, how=15)
    sites.start(name, program)
    time.sleep(5)
    if sites.exit_status(name) is not None:
        return True, f"the old release does not start: {sites.log(name)[-200:]}"
    # Any link node may get a command. Here it is this one.
    host, port = sites.nodes[name]["address"].split(":")
    listed = sites.config.read_text()
    head, west = listed.split("[sites.west]")
    lines = [
        f'urls = ["https://{host}:{int(port) + 1}"]' if it.startswith("urls") else it
        for it in west.splitlines()
    ]
    sites.config.write_text(head + "[sites.west]" + "\n".join(lines) + "\n")
    print("rm:", sites.attempt("rm", "west:shop@one", "-y"))
    sites.config.write_text(listed)
    sites.stop(name, how=15)
    sites.start(name, binary())

    sites.run("link", "cap", "east", "west", "1gbit")
    print("job:", str(sites.attempt("job", "wait", job, timeout=40))[:150])
    try:
        whole = b"".join(disk.read(at, MIB) for at in range(0, 32 * MIB, MIB))
    except (TimeoutError, NbdError) as error:
        status = sites.status("west")
        print("stop:", sites.attempt("stop", "west:clone", "--force", timeout=30))
        print("snapshot:", sites.attempt("snapshot", "west:clone", timeout=15))
        return (
            False,
            f"with all nodes on 0.7.0 again the clone's read gives {error!r}; healthy: {status['healthy']}, damaged: {status['damaged']}",
        )
    return whole == b"saved".ljust(4096) + image[4096:], "the clone was read to its end"


main(trial)
