"""A move with `--max-pause` that slowing its guests would get through still gets through if the link is cut for 5 s meanwhile."""

# Takes 3 minutes
import os
import threading
import time
from contextlib import suppress

from cluster import cluster
from nbd import Disk, NbdError
from two_sites import snapshots, uri
from verdict import CONTROL, conclude, need

SIZE, PIECE, PAUSE_S, CUT_S = 512 << 20, 128 << 10, 0.09, 5


def write(disk):
    """About 1.5 times what the link carries, until the disk is fenced."""
    with suppress(NbdError, OSError):
        for offset in range(0, SIZE, PIECE):
            disk.write(offset, os.urandom(PIECE))
            time.sleep(PAUSE_S)


def check():  # In the control the link stays up.
    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "10ms", "--link", "8mbit") as c:
        with open(image := c.scratch / "a.raw", "wb") as file:
            file.write(os.urandom(2 << 20))
            file.truncate(SIZE)
        c.load("east", "shop", {"a": {"d": image}}, "base")
        c.run("launch", "east:shop", "--disks-only")
        threading.Thread(target=write, args=[Disk(uri(c, "east:shop"))], daemon=True).start()
        flags = "--when", "complete", "--max-pause", "4500ms", "--force", "--detach"
        job = c.run("move", "east:shop", "west", *flags)["job"]
        seen = set()
        need(lambda: seen.update(snapshots(c, "east:shop")) or len(seen) > 3, 60, "round 3")
        if not CONTROL:
            c.dev("link", "cut")
            time.sleep(CUT_S)
            c.dev("link", "heal")
        view = need(lambda: (it := c.run("job", "show", job))["ended"] and it, 180, "its end", 1)
        return view["state"] == "done", f"the move is {view['state']}: {view['error']}"


conclude(check)
