"""If guests write more as they shut down than --max-pause lets cross, the move fails and they run again at the source."""

import os

from cluster import cluster
from hooks import set_hooks
from two_sites import attempt, get
from verdict import CONTROL, conclude, need

# The burst needs 25 s of the link.
STOP = (
    '#!/bin/sh\nhead -c {1} /dev/urandom > {0}\nexec qemu-io -f raw -c "write -s {0} 0 {1}" "$3"\n'
)


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "10ms", "--link", "10mbit") as c:
        image, burst = c.scratch / "image", c.scratch / "burst"
        image.write_bytes(os.urandom(4096).ljust(30 << 20, b"\0"))
        c.load("east", "shop", {"a": {"d": image}}, "base")
        (node,) = c.nodes("east", "host")
        set_hooks(c, node, stop=STOP.format(burst, 4096 if CONTROL else 30 << 20))
        c.run("launch", "east:shop", "--disks-only")
        flags = "--when", "complete", "--max-pause", "5s"

        def move():
            # On a busy machine the rounds may be too slow for the guest to be stopped at all.
            outcome = attempt(c, "move", "east:shop", "west", *flags, timeout=300)
            return (burst.exists() or "writes slowed" not in str(outcome[1])) and outcome

        job, error = need(move, 300, "the shutdown")
        home, written = "east" if error else "west", burst.read_bytes()
        if get(c, f"{home}:shop", len(written)) != written:
            return False, f"the flock at {home} lacks the writes; the move said {error}"
        if error:
            return not CONTROL and "as they stopped" in error, f"it is served at east: {error}"
        return job["downtime_s"] < 15, f"with a bound of 5 s it was down {job['downtime_s']:.1f} s"


conclude(check)
