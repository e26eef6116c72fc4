# Expected to fail: see the known issues in the README.
"""A copy that is started again after a cancel, while the link is cut, completes once the link heals.

--control heals the link, and lets the cancel through, before it starts the second copy."""

import time

from cluster import cluster
from two_sites import attempt, jobs, make, snapshots
from verdict import CONTROL, conclude, wait_for


def scenario():
    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "20ms", "--link", "40mbit") as c:
        for trial in range(2 if CONTROL else 8):
            flock = f"shop{trial}"
            make(c, flock, mib=16)
            first = c.run("copy", f"east:{flock}@base", "west", "--detach")["job"]
            c.dev("link", "cut")
            c.run("job", "cancel", first)
            if CONTROL:
                c.dev("link", "heal")
                wait_for("the cancel", lambda: all(job["ended"] for job in jobs(c, "west")))
            second = c.run("copy", f"east:{flock}@base", "west", "--detach")["job"]
            time.sleep(trial % 3 * 0.7)
            c.dev("link", "heal")
            _, error = attempt(c, "job", "wait", second)
            if error:
                return (
                    False,
                    f"in trial {trial + 1}, west holds {snapshots(c, f'west:{flock}')}: {error}",
                )
        return True, "every second copy completed"


conclude(scenario)
