# Expected to fail: see the known issues in the README.
"""With catalog nodes in three racks, the voters are spread over them, so snapshots go on with any one rack down."""

import os
import time
from collections import Counter

from sites_by_hand import main
from verdict import (
    until,
)


def trial(sites, control):
    # Three racks of three like nodes, joined rack by rack. The control joins one of each rack in turn.
    names = [f"r{rack}n{number}" for rack in (1, 2, 3) for number in (1, 2, 3)]
    if control:
        names.sort(key=lambda name: name[3])
    for name in names:
        roles = "catalog,storage" + ",link" * name.endswith("n1")
        (sites.join if sites.nodes else sites.found)("east", name, roles, more=["--rack", name[:2]])
        time.sleep(1)
    sites.list_urls("east")
    sites.settle("east")
    sites.load("east", "shop", {"a": os.urandom(2 << 20)})

    def racks():
        return Counter(voter[:2] for voter in sites.voters("r3n1"))

    until(lambda: max(racks().values()) <= 2, 70)
    spread = dict(racks())
    print("healthy:", sites.status("east")["healthy"], "voters:", spread)
    sites.stop("r1n1", "r1n2", "r1n3")
    done, said = sites.attempt("snapshot", "east:shop@two", timeout=70)
    return done, f"voters by rack {spread}; with rack r1 down, snapshot: {'done' if done else said}"


main(trial)
