"""`stop` waits for a hooked guest from 0.6.0 that has yet to dial, also if another client has read its disk and the agent has restarted again."""

from cluster import old_release
from other_hypervisor import hung_up_on, judge_stops
from two_sites import get
from verdict import CONTROL, conclude

FLOCKS = ["slow", "slow-relayed"]


def check():
    with hung_up_on(FLOCKS, old_release("06ac382")) as c:
        for flock in FLOCKS * (not CONTROL):
            get(c, f"east:{flock}")
        (host,) = c.nodes("east", "host")
        c.kill(host)
        c.dev("start", host["name"])
        return judge_stops(c, FLOCKS)


conclude(check)
