"""A fence of disks whose guests are idle, and so do not notice it."""

import os
import signal
import time

from cluster import Cluster
from fenced_guest import host
from two_sites import snapshots
from verdict import need


def fence(c: Cluster, flocks: list[str]) -> None:
    """Pauses the host during forced moves, which are then cancelled."""
    c.run("link", "cap", "east", "west", "100kbit")
    pid = host(c)["pid"]
    os.kill(pid, signal.SIGSTOP)
    try:
        flags = "--when", "complete", "--force", "--max-pause", "8s", "--detach"
        jobs = [c.run("move", f"east:{f}", "west", *flags)["job"] for f in flocks]
        need(lambda: all(len(snapshots(c, f"east:{f}")) > 1 for f in flocks), 120, "a round")
        for job in jobs:
            c.run("job", "cancel", job)
    finally:
        os.kill(pid, signal.SIGCONT)
    time.sleep(12)
