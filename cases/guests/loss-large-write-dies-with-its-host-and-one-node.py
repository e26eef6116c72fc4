"""An acknowledged write outlives its host and any one storage node, also if it is large and the host stores
chunks too, as in docs/installing.md. A third node restarts during that write, and loses nothing.

In the control the guest writes the same bytes 128 KiB at a time."""

import itertools
import os
import time

from cluster import uris
from nbd import Disk, NbdError
from sites_by_hand import main
from verdict import need, until

MIB = 1 << 20
STORES = dict.fromkeys(["s1", "s2", "s3", "s4"], "storage")


def trial(s, control):
    s.site("east", {"c": "catalog,link", "both": "storage,host", **STORES}, apart=True)
    s.load("east", "f", {"vm": bytes(14 * MIB)})
    disk = Disk(*uris(s.run("launch", "east:f", "--disks-only")).values(), 30)
    s.join("east", "spare", "host")
    s.settle("east")

    s.stop("s3")
    truth = os.urandom(14 * MIB)
    cuts = range(0, len(truth) + 1, 128 << 10) if control else [0, 2 * MIB, len(truth)]
    for start, end in itertools.pairwise(cuts):
        if start == 2 * MIB:
            disk.flush()
            time.sleep(0.5)
        disk.write(start, truth[start:end])
    s.stop("both", "s1")
    s.start("s3")
    for name in ("both", "s1"):
        remove = ["node", "remove", "east", name, "--force"]
        need(lambda remove=remove: s.run(*remove) or True, 60, f"the removal of {name}")
    saw = []

    def reads_back():
        done, reply = s.attempt("launch", "east:f", "--disks-only", timeout=40)
        try:
            is_whole = done and Disk(*uris(reply).values(), 20).read(0, len(truth)) == truth
        except (NbdError, OSError) as error:
            done, is_whole, reply = False, False, repr(error)
        saw.append(("every write is there" if is_whole else "STALE BYTES") if done else reply)
        return is_whole

    return bool(until(reads_back, 20, 1)), saw[-1]


main(trial)
