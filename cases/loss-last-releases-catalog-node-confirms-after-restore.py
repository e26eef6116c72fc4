# Expected to fail
"""A catalog node that was removed as lost and returns on 0.6.0 confirms no change.

In the control it is upgraded before it starts."""

from cluster import binary, old_release
from lost_rack import LostRack
from sites_by_hand import main

OLD = old_release("06ac382")


def trial(s, control):
    rack = LostRack(s)
    s.program = binary()
    rack.restore(removed=("c1",))
    s.start("c1", None if control else OLD)
    if rack.confirms_a_change(10):
        return False, "it confirmed a network that the restored site lacks"
    return True, "it confirmed nothing"


main(trial, OLD)
