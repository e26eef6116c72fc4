# Expected to fail
"""A catalog node that was removed as lost confirms no change, even if it returns while it can reach no other node.

In the control one storage node is up."""

from lost_rack import SURVIVORS, LostRack
from sites_by_hand import main


def trial(s, control):
    rack = LostRack(s)
    rack.restore(removed=("c1",))
    s.stop(*(name for name in SURVIVORS if not (control and name == "s2")))
    s.start("c1")
    if rack.confirms_a_change(10):
        return False, "it confirmed a network that the restored site lacks"
    return True, "it confirmed nothing"


main(trial)
