"""An admin's token cannot destroy a locked snapshot by removing the nodes that hold it.

The control removes no node."""

import os

from partitioned_sites import ALL
from sites_by_hand import main
from verdict import until


def trial(s, control):
    s.site("east", {"e1": ALL, "e2": "storage", "e3": "storage"})
    disks = {"db": os.urandom(1 << 20)}
    s.load("east", "shop", disks)
    for _ in range(2):
        s.run("lock", "east:shop@one", "--until", "1d", "--request-id", "once")
    if not control:
        if s.attempt("node", "remove", "east", "e3", "--force")[0]:
            return False, "a running storage node was removed by force"
        s.stop("e3")
        if not until(lambda: s.attempt("node", "remove", "east", "e3", "--force")[0], 60, 0.5):
            return False, "a lost node cannot be removed"
    is_whole = s.export("east:shop@one") == disks
    return is_whole, f"the locked snapshot has its bytes: {is_whole}"


main(trial)
