"""After an agent's restart, `stop` waits for a slow guest behind a relay, also if another client has written to its disk."""

from other_hypervisor import hung_up_on, judge_stops
from two_sites import put
from verdict import CONTROL, conclude

FLOCK = "slow-relayed"


def check():
    with hung_up_on([FLOCK]) as c:
        if not CONTROL:
            put(c, f"east:{FLOCK}", b"another", 4096)
        return judge_stops(c, [FLOCK])


conclude(check)
