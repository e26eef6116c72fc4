"""After `move` returns, only changed blocks become holes, also if only the destination still has what the flock came from.

A clone writes every second block of a stretch. Its original is deleted and collected at the source, and it moves.
In the control the original stays."""

import os

from cluster import cluster
from salvaged import BLOCK, check_export, connect
from two_sites import make
from verdict import CONTROL, conclude, need

CHANGED = range(0, 300, 2)


def check() -> tuple[bool, str]:
    with cluster("--nodes", 1, "--hosts", 1, "--link-nodes", 1, "--rtt", "10ms") as c:
        truth = bytearray(make(c, "f", 48)["a"]["d"].read_bytes())
        c.run("copy", "east:f@base", "west")
        c.run("launch", "east:f@base", "--as", "g", "--disks-only")
        with connect(c, "east:g") as disk:
            for at in CHANGED:
                truth[at * BLOCK : (at + 1) * BLOCK] = data = os.urandom(BLOCK)
                disk.write(at * BLOCK, data)
            disk.flush()
        c.run("stop", "east:g")
        if not CONTROL:
            c.run("rm", "east:f", "--yes")
            for _ in range(3):
                need(lambda: c.works("gc", "east"), 60, "a collection")
        c.dev("link", "set", "--rtt", "80ms", "--link", "1mbit")
        c.run("move", "east:g", "west", "--disks-only")
        c.dev("link", "cut")
        c.works("salvage", "west:g", "--force")  # It is refused if all has come.
        missing = check_export(c, "west:g", truth)
        holes = {at for start, end in missing for at in range(start // BLOCK, end // BLOCK)}
        unchanged = holes.difference(CHANGED)
        return not unchanged, f"{len(holes)} blocks are holes, {len(unchanged)} of them unchanged"


conclude(check)
