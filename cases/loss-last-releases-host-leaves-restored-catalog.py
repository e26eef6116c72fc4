"""A host on 0.6.0 that goes back to the lost catalog while the restored one is down confirms no flush.

In the control the restored catalog stays up."""

from cluster import binary, old_release
from lost_rack import LostRack
from sites_by_hand import main
from verdict import need

OLD = old_release("06ac382")


def trial(s, control):
    def is_up():
        return any(it["name"] == "h1" and it["up"] for it in s.status("east")["nodes"])

    rack = LostRack(s)
    s.program = binary()
    rack.restore(removed=())
    s.rejoin("h1", program=OLD)
    s.start("h1", OLD)
    need(is_up, 60, "h1 to follow the restored catalog")
    if not control:
        s.stop("s1")
    s.stop("h1")
    s.start("c1", OLD)
    token = need(lambda: rack.run("node", "token", "east"), 60, "the lost catalog")["token"]
    s.rejoin("h1", token, program=OLD)
    s.start("h1", OLD)
    if rack.confirms_a_flush(30):
        return False, "h1 confirms a flush that the restored catalog will never hear of"
    return True, "the old host takes no write"


main(trial, OLD)
