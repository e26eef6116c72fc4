"""A plain `stop` waits for an idle guest that had yet to dial a restarted agent at a fence, also if another client had flushed its disk."""

from idle_fence import fence
from nbd import Disk
from other_hypervisor import hung_up_on, judge_stops
from verdict import CONTROL, conclude

FLOCKS = ["lazy", "relayed"]


def check():  # In the control nobody flushes.
    with hung_up_on(FLOCKS) as c:
        for flock in [] if CONTROL else FLOCKS:
            onlooker = Disk(c.disks(f"east:{flock}")[0])
            onlooker.flush()
            onlooker.close()
        fence(c, FLOCKS)
        return judge_stops(c, FLOCKS)


conclude(check)
