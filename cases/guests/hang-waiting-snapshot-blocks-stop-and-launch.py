"""While a snapshot of an arriving flock waits for a cut link, `stop` still returns and `launch` still works."""

import os
import threading
import time

from arriving_with_link_cut import arriving, outcome
from verdict import (
    CONTROL,
    report,
)

# The control writes a whole block. Its snapshot waits for the link too, but after its cut.
LENGTH = 4096 if CONTROL else 512


def main() -> tuple[int, str]:
    with arriving() as (site, disk):
        disk.write(30 << 20, os.urandom(LENGTH))
        disk.flush()
        disk.close()
        threading.Thread(
            target=outcome, args=(site, 120, "snapshot", "west:f"), daemon=True
        ).start()
        time.sleep(5)
        stop, stopping = outcome(site, 75, "stop", "west:f")
        launch, launching = outcome(site, 30, "launch", "west:f", "--disks-only")
        steps = [
            f"{job['kind']}: {job['step']}"
            for job in site.run("job", "ls", "west")["jobs"]
            if job["kind"] != "move"
        ]
        return int(
            stop == "hung" or launch != "done"
        ), f"{stopping}, and {launching} ({'; '.join(steps)})"


report(main)
