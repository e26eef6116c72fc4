"""After an agent's restart, `stop` waits for a slow hooked guest that has yet to dial, also if another client has read its disk."""

from other_hypervisor import hung_up_on, judge_stops
from two_sites import get
from verdict import CONTROL, conclude

FLOCKS = ["slow", "slow-lazy", "slow-relayed"]


def check():
    with hung_up_on(FLOCKS) as c:
        for flock in FLOCKS * (not CONTROL):
            get(c, f"east:{flock}")
        return judge_stops(c, FLOCKS)


conclude(check)
