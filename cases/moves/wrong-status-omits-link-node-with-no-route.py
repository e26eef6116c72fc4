"""`status` names a link node that cannot reach the paired site, while a flock arrives through the other. Needs root."""

import os

from partitioned_sites import ALL, connect, main
from verdict import need, until


def trial(sites, control):  # In the control both have a route, and neither may be named.
    def is_named():
        return any("w2" in problem for problem in sites.status("west")["problems"])

    sites.site("east", {"e1": ALL})
    sites.site("west", {"w1": "catalog,link", "w2": "catalog,link", "w3": "catalog,storage,host"})
    sites.run("site", "pair", "east", "west")
    sites.load("east", "shop", {"a": os.urandom(64 << 20)})
    sites.run("link", "cap", "east", "west", "1mbit")
    sites.run("move", "east:shop", "west", "--disks-only")
    disk = connect(sites, "west:shop", 60)
    if not control:
        sites.cut(["w2"], ["e1"])
    for mib in range(48, 64):
        disk.read(mib << 20, 4096)
    if not control:
        need(
            lambda: not sites.attempt("node", "ok-to-stop", "west", "w1")[0], 60, "w1 to be needed"
        )
    is_right = bool(until(is_named, 30, 1)) != control
    status = sites.status("west")
    return is_right, f"status is {status['state']}, with the problems {status['problems']}"


main(trial)
