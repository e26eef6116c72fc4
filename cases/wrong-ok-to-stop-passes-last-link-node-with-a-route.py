"""`ok-to-stop` refuses the only link node that reaches the other site while a flock is arriving, or its reads go on without that node.

Needs root."""

import os

from partitioned_sites import ALL, connect, main
from verdict import need


def trial(sites, control):
    def reads(mib):
        try:
            return disk.read(mib << 20, 4096) == image[mib << 20 :][:4096]
        except OSError:
            return False

    sites.site("east", {"e1": ALL})
    sites.site("west", {"w1": "catalog,link", "w2": "catalog,link", "w3": "catalog,storage,host"})
    sites.run("site", "pair", "east", "west")
    image = os.urandom(64 << 20)
    sites.load("east", "shop", {"a": image})
    sites.run("link", "cap", "east", "west", "1mbit")
    sites.run("move", "east:shop", "west", "--disks-only")
    disk = connect(sites, "west:shop", 60)
    if not control:
        sites.cut(["w2"], ["e1"])
    need(lambda: all(map(reads, range(48, 64))), 60, "reads to go round w2")

    need(lambda: sites.status("west")["healthy"], 30, "status")
    state = sites.status("west")["state"]
    may_stop, said = sites.attempt("node", "ok-to-stop", "west", "w1")
    if not may_stop:
        return not control, f"ok-to-stop refused: {said}"
    sites.stop("w1")
    disk.sock.settimeout(30)
    has_read = reads(40)
    return has_read, (
        f"status was {state} and w1 was safe to stop; "
        f"the guest's next read {'worked' if has_read else 'had no answer in 30 s'}"
    )


main(trial)
