"""`stop` waits for a hooked guest from the last release that has yet to dial, also if another client has read its disk and the agent has restarted again."""

from last_release import last_release
from other_hypervisor import hung_up_on, judge_stops
from two_sites import get
from verdict import CONTROL, conclude

FLOCKS = ["slow", "slow-relayed"]


def check():
    with hung_up_on(FLOCKS, last_release()) as c:
        for flock in FLOCKS * (not CONTROL):
            get(c, f"east:{flock}")
        (host,) = c.nodes("east", "host")
        c.kill(host)
        c.dev("start", host["name"])
        return judge_stops(c, FLOCKS)


conclude(check)
