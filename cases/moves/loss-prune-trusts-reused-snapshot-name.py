"""`prune` keeps the only sound snapshot, also if a snapshot of a damaged state reuses the name of a deleted one.

In the control `prune` waits until `status` names the new snapshot."""

import os
import time

from cluster import uris
from lose_chunks import lose_by_hand
from nbd import Disk
from partitioned_sites import ALL
from sites_by_hand import main
from verdict import need


def trial(s, control):
    s.site("east", {"e1": ALL})
    s.load("east", "shop", {"a": os.urandom(4 << 20)}, "sound")
    s.run("snapshot", "east:shop@night")
    disk = Disk(*uris(s.run("launch", "east:shop", "--disks-only")).values())
    disk.write(0, written := os.urandom(1 << 20))
    disk.close()
    s.run("stop", "east:shop")
    lose_by_hand(s, written[100:200])
    s.attempt("verify", "east:shop")
    known = need(lambda: s.status("east")["damaged"], 60, "the damage")
    time.sleep(4.5)  # Between two of the site's looks at the flock.
    s.run("rm", "east:shop@night", "--yes")
    s.run("snapshot", "east:shop@night")
    if control:
        need(lambda: "@night" in str(s.status("east")["damaged"]), 60, "its damage")
    pruned = s.run("prune", "east:shop", "--keep-last", 1)
    time.sleep(5)
    damaged = s.status("east")["damaged"]
    saw = f"with {known} damaged, prune kept {pruned['kept']}; now damaged: {damaged}"
    return "sound" in pruned["kept"], saw


main(trial)
