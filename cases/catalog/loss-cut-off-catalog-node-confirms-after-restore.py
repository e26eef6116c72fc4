"""Voters that were removed as lost confirm no change, even if they return while they can reach no other node.

In the control one storage node is up."""

from lost_rack import SURVIVORS, LostRack
from sites_by_hand import main
from verdict import need


def trial(s, control):
    rack = LostRack(s)
    rack.restore(removed=rack.voters)
    s.stop(*(name for name in SURVIVORS if not (control and name == "s2")))
    rack.start(rack.voters)
    if not control:
        need(lambda: rack.run("ls", "east", "--stale"), 60, "the old catalog to elect a leader")
    if rack.confirms_a_change(10):
        return False, "it confirmed a network that the restored site lacks"
    return True, "it confirmed nothing"


main(trial)
