# Expected to fail
"""In an upgrade, with a flock arriving, collection goes on beside a drained node with a bad sector, whose chunks all have three copies elsewhere.

In the control no sector is bad."""

import os
import time

from bad_sectors import prepare, spoil
from cluster import binary, old_release
from partitioned_sites import ALL
from sites_by_hand import main
from verdict import need


def trial(s, control):
    def has_left():
        node = next(it for it in s.status("west")["nodes"] if it["name"] == "s3")
        return not node["partitions"] and not node["stored_bytes"]

    sectors, library = prepare(s)
    s.site("east", {"e": ALL})
    s.site("west", {"w": "catalog,link,host", **{f"s{n}": "storage" for n in range(4)}})
    s.run("site", "pair", "east", "west")
    s.load("west", "kept", {"vm": os.urandom(2 << 20)})
    s.load("east", "shop", {"vm": os.urandom(32 << 20)})
    s.run("link", "cap", "east", "west", "1mbit")
    s.stop("s0", "s3")
    pack = max(s.home.glob("s3/data/store/packs/*"), key=lambda it: it.stat().st_size)
    spoil(sectors, [] if control else [(pack, pack.stat().st_size // 2)])
    for name in "s0", "s3":
        s.start(name, binary(), {"LD_PRELOAD": str(library)})
    need(lambda: control or "cannot read a part of the log" in s.log("s3"), 20, "the failed replay")
    s.settle("west")
    s.run("node", "drain", "west", "s3")
    need(has_left, 60, "its data to move", 1)
    s.run("move", "east:shop", "west", "--disks-only")
    s.stop("w"), s.start("w", binary())
    time.sleep(8)

    cycles = [s.attempt("gc", "west") for _ in range(3)]
    failures = [said for worked, said in cycles if not worked]
    return not failures, f"{len(failures)} of 3 cycles failed: {failures[-1:]}"


main(trial, old_release("06ac382"))
