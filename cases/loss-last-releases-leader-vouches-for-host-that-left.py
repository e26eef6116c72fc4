"""A host on 0.6.0 that goes back to the lost catalog confirms no flush, also if the restored one's leader runs 0.6.0.

That leader is paused meanwhile, and has not seen the host go. Needs root. In the control it is upgraded."""

import signal
import time
from contextlib import suppress

from cluster import binary, old_release, uris
from lost_rack import LostRack
from nbd import NbdError
from partitioned_sites import main, put
from verdict import need, until

OLD = old_release("06ac382")


def trial(s, control):
    def write():
        with suppress(OSError, NbdError):
            return not put(s, "east:shop", "rightful")

    rack = LostRack(s)
    s.program = binary()
    rack.restore(removed=())
    s.stop("s1")
    s.start("s1", None if control else OLD)
    rack.bring_host_over(OLD)
    s.drop([f"ip daddr {s.ip('s1')} tcp flags & (fin | rst) != 0"], "farewells")
    s.cut(["h1", "c1"], ["s1"])
    s.signal("s1", signal.SIGSTOP)
    rack.take_host_back(OLD)
    need(lambda: all(uris(rack.run("show", "east:shop")).values()), 60, "h1 to serve its disk")
    time.sleep(5)
    s.signal("s1", signal.SIGCONT)
    time.sleep(1)
    if rack.confirms_a_flush(30):
        return False, "h1 confirms a flush that the restored catalog will never hear of"
    s.heal("farewells")
    s.stop("h2")
    s.start("h2", OLD)
    began = time.monotonic()
    if not until(write, 60, 1):
        return False, "the flock's own host cannot write on 0.6.0"
    return (
        True,
        f"only the flock's own host writes, {time.monotonic() - began:.0f} s after its start",
    )


main(trial, OLD)
