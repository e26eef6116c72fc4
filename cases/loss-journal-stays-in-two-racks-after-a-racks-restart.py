# Expected to fail: see the README's known issues.
"""A healthy site of three racks keeps flushed writes through the loss of a rack and one more node, also if
another rack was restarted earlier while the guest ran. The guest's host is lost with them.

In the control no rack is restarted."""

# Takes 2 minutes

import os
import time
from collections import Counter

from cluster import uris
from nbd import Disk, NbdError
from sites_by_hand import main
from verdict import need, until

RACKS = {rack: [f"{rack}{n}" for n in (1, 2, 3)] for rack in "abd"}
STORES = [name for names in RACKS.values() for name in names]


def trial(s, control):
    s.found("east", "c", "catalog,link")
    s.seat_catalog_apart("east")
    for name in STORES:
        s.join("east", name, "storage", more=["--rack", name[0]])
    s.join("east", "h", "host")
    s.settle("east")
    truth = bytearray(os.urandom(1 << 20))
    s.load("east", "f", {"vm": bytes(truth)})
    disk = Disk(*uris(s.run("launch", "east:f", "--disks-only")).values(), 60)
    s.join("east", "spare", "host")

    def write():
        """Returns the nodes whose journals have it."""
        truth[:4096] = block = os.urandom(4096)
        disk.write(0, block)
        disk.flush()
        try:
            files = s.home.glob("*/data/journal/*.segment")
            return sorted({it.parts[-4] for it in files if block in it.read_bytes()})
        except FileNotFoundError:
            return write()

    write()
    if not control:
        s.stop(*RACKS["d"])
        time.sleep(3)
        write()
        for name in RACKS["d"]:
            s.start(name)
    s.settle("east")
    until(lambda: len({name[0] for name in write()}) == 3, 75, 1)
    status, keepers = s.settle("east"), write()

    rack = Counter(name[0] for name in keepers).most_common(1)[0][0]
    lost = [*RACKS[rack], next(name for name in keepers if name[0] != rack)]
    s.stop("h", *lost)
    for name in lost:
        remove = ["node", "remove", "east", name, "--force"]
        need(lambda remove=remove: s.run(*remove), 60, f"the removal of {name}")
    saw = []

    def reads_back():
        done, reply = s.attempt("launch", "east:f", "--disks-only", timeout=40)
        try:
            is_whole = done and Disk(*uris(reply).values(), 20).read(0, len(truth)) == truth
        except (NbdError, OSError) as error:
            done, is_whole, reply = False, False, repr(error)
        saw.append(("every write is there" if is_whole else "STALE BYTES") if done else reply)
        return is_whole

    return bool(until(reads_back, 20, 1)), (
        f"status was {status['state']} with the journal on {keepers}; without {lost}: {saw[-1]}; "
        f"the snapshot is whole: {s.attempt('verify', 'east:f@one')[0]}"
    )


main(trial)
