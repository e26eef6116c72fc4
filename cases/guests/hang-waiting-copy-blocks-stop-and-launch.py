"""While a `copy` of an arriving flock waits for a cut link, `stop` still returns and `launch` still works."""

import os
import time

from arriving_with_link_cut import arriving, outcome
from verdict import CONTROL, conclude

# The control writes a whole block. Its copy waits for the link too, but after its cut.
LENGTH = 4096 if CONTROL else 512


def check():
    with arriving() as (site, disk):
        disk.write(30 << 20, os.urandom(LENGTH))
        disk.flush()
        disk.close()
        outcome(site, 10, "copy", "west:f", "east", "--detach")
        time.sleep(2)
        stop, stopping = outcome(site, 45, "stop", "west:f")
        launch, launching = outcome(site, 20, "launch", "west:f", "--disks-only")
        jobs = site.run("job", "ls", "west")["jobs"]
        steps = "; ".join(f"{job['kind']}: {job['step']}" for job in jobs if job["kind"] != "move")
        return stop != "hung" and launch == "done", f"{stopping}, and {launching} ({steps})"


conclude(check)
