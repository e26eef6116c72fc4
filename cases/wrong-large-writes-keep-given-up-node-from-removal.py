# Expected to fail: see the README's known issues.
"""A dead node that was given up can be removed without `--force` once its copies have been made again, also
while a guest goes on making large writes. Needs cc. In the control the guest writes 128 KiB at a time."""

# Takes 4 minutes

import os
import threading
import time
from contextlib import suppress

from cluster import uris
from given_up import give_up
from nbd import Disk, NbdError
from sites_by_hand import main
from verdict import need, until

MIB = 1 << 20
STORES = dict.fromkeys(["s1", "s2", "s3", "s4"], "storage")


def trial(s, control):
    s.site("east", {"c": "catalog,link", "h": "host", **STORES}, apart=True)
    s.load("east", "f", {"vm": os.urandom(4 * MIB)})
    disk = Disk(*uris(s.run("launch", "east:f", "--disks-only")).values(), 60)

    def write():
        with suppress(NbdError, OSError):
            while True:
                disk.write(0, os.urandom(128 << 10 if control else 2 * MIB))
                time.sleep(1)

    threading.Thread(target=write, daemon=True).start()
    give_up(s, "s4", "s1")
    need(lambda: s.run("snapshot", "east:f@later"), 30, "a snapshot")
    need(lambda: s.run("verify", "east:f@later")["copies_min"] == 3, 60, "three copies")
    replies = []

    def is_removed():
        replies.append(s.attempt("node", "remove", "east", "s4"))
        return replies[-1][0]

    # A large write's chunks are held for about two minutes.
    return bool(until(is_removed, 180, 2)), f"{replies[-1]}; status: {s.status('east')['problems']}"


main(trial)
