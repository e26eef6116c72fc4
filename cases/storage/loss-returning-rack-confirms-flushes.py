"""A rack that was given up for lost, with the voters, a host and two storage nodes, confirms nothing when it returns.

The node that was restored is down by then, and the other nodes have restarted. In the control the old voters stay off."""

from lost_rack import SURVIVORS, LostRack
from nbd import NbdError
from partitioned_sites import get
from sites_by_hand import main
from verdict import need, until


def trial(s, control):
    def read():
        try:
            return get(s, "east:shop")
        except (OSError, NbdError):
            return None

    rack = LostRack(s, ("s4", "s5"))
    rack.restore(removed=("s4", "s5", *rack.voters[1:]))
    s.stop(*SURVIVORS)
    # They missed the removals, so that only their knowledge of the restore can stop the rack.
    for name in ("s2", "s3"):
        (s.home / name / "node/revoked-keys.json").unlink(missing_ok=True)
        (s.home / name / "log").unlink()
        s.start(name)
    need(lambda: "started" in s.log("s2"), 60, "a node of the restored site")
    rack.start(name for name in rack.names if not (control and name in rack.voters))
    if rack.confirms_a_flush(30):
        return False, "the old host confirmed a flush"
    # The old API may follow the restored catalog, whose other two voters are up.
    is_confirmed = rack.confirms_a_change(1)
    s.start("s1"), s.start("h2")
    if is_confirmed and not need(lambda: s.run("network", "ls", "east"), 60, "s1")["networks"]:
        return False, "the old catalog confirmed a change"
    if not control and not until(
        lambda: "c1" in s.voters("s2") and s.voters("c1") == s.voters("s2"), 60
    ):
        return False, "the old voter never took the restored catalog"
    return (found := until(read, 60, 1)) == "new host", f"the disk has {found!r}"


main(trial)
