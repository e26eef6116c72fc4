"""A plain `stop` waits for an idle guest that had yet to dial a restarted agent at a fence, also if another client had flushed its disk."""

import os
import signal
import time

from fenced_guest import host
from nbd import Disk
from other_hypervisor import hung_up_on, judge_stops
from two_sites import snapshots
from verdict import CONTROL, conclude, need

FLOCKS = ["lazy", "relayed"]


def fence(c):
    """Pauses the host during forced moves, which are then cancelled."""
    c.run("link", "cap", "east", "west", "100kbit")
    pid = host(c)["pid"]
    os.kill(pid, signal.SIGSTOP)
    try:
        flags = "--when", "complete", "--force", "--max-pause", "8s", "--detach"
        jobs = [c.run("move", f"east:{f}", "west", *flags)["job"] for f in FLOCKS]
        need(lambda: all(len(snapshots(c, f"east:{f}")) > 1 for f in FLOCKS), 120, "a round")
        for job in jobs:
            c.run("job", "cancel", job)
    finally:
        os.kill(pid, signal.SIGCONT)
    time.sleep(12)


def check():  # In the control nobody flushes.
    with hung_up_on(FLOCKS) as c:
        for flock in [] if CONTROL else FLOCKS:
            onlooker = Disk(c.disks(f"east:{flock}")[0])
            onlooker.flush()
            onlooker.close()
        fence(c)
        return judge_stops(c, FLOCKS)


conclude(check)
