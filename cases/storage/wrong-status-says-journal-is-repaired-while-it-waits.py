"""`status` does not say that a journal's repair runs by itself while no node can take the third copy.

In the control a fourth node can."""

import os

from cluster import uris
from nbd import Disk
from sites_by_hand import main
from verdict import need, until


def trial(s, control):
    def promises():
        problems = s.status("east")["problems"]
        return [it for it in problems if it.startswith("recent writes") and "by itself" in it]

    stores = [f"s{n}" for n in range(4 if control else 3)]
    s.site("east", {"head": "catalog,link", "h": "host", **dict.fromkeys(stores, "storage")})
    s.load("east", "f", {"vm": os.urandom(1 << 20)})
    disk = Disk(*uris(s.run("launch", "east:f", "--disks-only")).values())
    disk.write(0, os.urandom(4096))
    disk.flush()
    s.stop("h", "s0")  # With its host gone, the journal is not folded away.
    need(lambda: sum(not node["up"] for node in s.status("east")["nodes"]) == 2, 30, "the outage")
    return bool(until(lambda: not promises(), 30, 1)), str(s.status("east")["problems"])


main(trial)
