"""While one link node cannot dial its site, `verify` finds a whole snapshot whole, or fails without reporting a loss."""

import os
import threading

from partitioned_sites import main
from verdict import until

STORAGE = ["s1", "s2", "s3"]


def trial(sites, control):
    sites.site(
        "east", {"e1": "catalog,link", "e2": "link,storage", **dict.fromkeys(STORAGE, "storage")}
    )
    # Each snapshot's pages go to one link node or the other, by their fingerprints.
    flocks = [f"shop{number}" for number in range(16)]
    for flock in flocks:
        sites.load("east", flock, {"vm": os.urandom(1 << 20)})
    sites.settle("east")
    if not control:
        sites.drop(
            [f"meta skgid {sites.group('e2')} ip daddr {sites.ip(n)}" for n in ("e1", *STORAGE)]
        )
    replies = {}

    def verify(flock):
        replies[flock] = sites.attempt("verify", f"east:{flock}@one", timeout=150)

    threads = [threading.Thread(target=verify, args=(flock,)) for flock in flocks]
    [thread.start() for thread in threads]
    [thread.join() for thread in threads]
    if false := [reply for ok, reply in replies.values() if not ok and "no good copy" in reply]:
        return False, f"{len(false)} of {len(flocks)} whole snapshots: {false[0]}"
    are_whole = until(lambda: [sites.run("verify", f"east:{flock}@one") for flock in flocks], 120)
    return bool(are_whole), f"{sum(ok for ok, _ in replies.values())} verified at the first try"


main(trial)
