"""A voter and a host that were lost before the upgrade from 0.6.0, and return after a restore, confirm no flush.

In the control only the host returns. Either way a rightful host on 0.6.0 can write."""

from cluster import binary, old_release
from lost_rack import LostRack
from nbd import NbdError
from partitioned_sites import put
from sites_by_hand import main
from verdict import until

OLD = old_release("06ac382")


def trial(s, control):
    def write():
        try:
            put(s, "east:shop", "rightful")
        except (OSError, NbdError):
            return False
        return True

    rack = LostRack(s)
    s.program = binary()
    rack.restore(removed=())
    s.stop("h2")
    s.start("h2", OLD)
    if not until(write, 60, 1):
        return False, "the flock's own host cannot write on 0.6.0"
    for name in rack.names[control:]:
        s.start(name, OLD)
    if rack.confirms_a_flush(30):
        return False, "both hosts confirm flushed writes"
    return True, "the old host takes no write"


main(trial, OLD)
