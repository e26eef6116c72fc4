# Expected to fail: see the README's known issues.
"""A standby whose home is slow to answer does not call itself `ok` while that home's schedule fails."""

import time

from cluster import cluster
from two_sites import make
from verdict import CONTROL, conclude, need


def trial():  # In the control the round trip stays short.
    with cluster("--nodes", 1, "--hosts", 1, "--link-nodes", 1, "--rtt", "10ms") as c:
        make(c, mib=1)
        c.run("project", "set", "west", "default", "--snapshots", 0)
        c.run("protect", "east:shop", "west", "--every", "1h")
        need(lambda: c.run("status", "west")["failing_flocks"], 30, "west to name the schedule")
        if not CONTROL:
            c.dev("link", "set", "--rtt", "2200ms")
        for _ in range(6):
            status = c.run("status", "west")
            if status["state"] == "ok" and (failing := c.run("status", "east")["failing_flocks"]):
                return False, f"east names {failing}, which west has no copy of; west is ok"
            time.sleep(0.5)
        return True, f"west says {status['problems']}"


conclude(trial)
