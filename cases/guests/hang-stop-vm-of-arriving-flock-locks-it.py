"""With the link cut, `stop --vm` on an arriving flock returns or is refused, as `stop` does, and the VM can be launched again."""

import os

from arriving_with_link_cut import arriving, outcome
from verdict import (
    CONTROL,
    report,
)

# The control stops the whole flock.
ONLY = [] if CONTROL else ["--vm", "vm"]


def main() -> tuple[int, str]:
    with arriving() as (site, disk):
        disk.write(30 << 20, os.urandom(512))
        disk.flush()
        disk.close()
        stop, stopping = outcome(site, 75, "stop", "west:f", *ONLY)
        launch, launching = outcome(site, 30, "launch", "west:f", "--disks-only", *ONLY)
        return int(
            stop == "hung" or launch != "done"
        ), f"after one sector write, {stopping}, and {launching}"


report(main)
