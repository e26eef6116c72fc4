"""A host on 0.6.0 that goes back to the lost catalog while the restored one is down confirms no flush.

In the control the restored catalog stays up."""

from cluster import binary, old_release
from lost_rack import LostRack
from sites_by_hand import main

OLD = old_release("06ac382")


def trial(s, control):
    rack = LostRack(s)
    s.program = binary()
    rack.restore(removed=())
    rack.bring_host_over(OLD)
    if not control:
        s.stop("s1")
    rack.take_host_back(OLD)
    if rack.confirms_a_flush(30):
        return False, "h1 confirms a flush that the restored catalog will never hear of"
    return True, "the old host takes no write"


main(trial, OLD)
