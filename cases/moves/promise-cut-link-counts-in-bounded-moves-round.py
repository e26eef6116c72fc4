"""`move --when complete --max-pause` of a flock that writes little goes on after the link has been cut during its rounds."""

# Takes 2 minutes
import os
import time

from cluster import cluster
from two_sites import get, make, put, snapshots
from verdict import CONTROL, conclude, need

# Counted as sending, the first cut gets the guests slowed, and the second outlasts the minute for that.
CUTS_S = 12, 60


def check():  # In the control the link stays up.
    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "10ms", "--link", "8mbit") as c:
        make(c, mib=8)
        c.run("launch", "east:shop", "--disks-only")
        flags = "--when", "complete", "--max-pause", "3s", "--detach"
        job = c.run("move", "east:shop", "west", *flags)["job"]

        def await_round(number):
            need(lambda: len(snapshots(c, "east:shop")) > number, 90, f"round {number}", 0.05)

        await_round(1)
        for number, cut_s in enumerate(CUTS_S, 2):
            put(c, "east:shop", written := os.urandom((8 - number) << 20))
            await_round(number)
            if not CONTROL:
                c.dev("link", "cut")
                time.sleep(cut_s)
                c.dev("link", "heal")
        view = need(lambda: (it := c.run("job", "show", job))["ended"] and it, 180, "its end")
        if view["state"] != "done":
            return False, f"the move is {view['state']}: {view['error']}"
        return get(c, "west:shop", len(written)) == written, "the move is done"


conclude(check)
