"""A failover is refused while the other site can evacuate, whichever one of its link nodes has just frozen."""

import os
import signal

from cluster import cluster
from failed_over import FAILOVER
from two_sites import attempt, block, make, put
from verdict import CONTROL, conclude, need


def check() -> tuple[bool, str]:
    with cluster() as c:
        make(c)
        c.run("launch", "east:shop", "--disks-only")
        c.run("copy", "east:shop", "west")
        put(c, "east:shop", block("after the copy"))
        for node in c.nodes("east", "link"):
            need(lambda: c.run("status", "east")["healthy"], 90, "east to be healthy")
            os.kill(node["pid"], 0 if CONTROL else signal.SIGSTOP)
            try:
                report, error = attempt(c, *FAILOVER)
            finally:
                os.kill(node["pid"], signal.SIGCONT)
            if report or "evacuate" not in error:
                return False, f"with only {node['name']} paused: {error or 'east was failed over'}"
        return True, "refused each time"


conclude(check)
