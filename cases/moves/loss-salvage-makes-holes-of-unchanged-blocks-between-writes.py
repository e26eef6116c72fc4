"""After `move` returns, only blocks that changed since the shared snapshot become holes (docs/salvage.md).

The guest writes every second block of a stretch. In the control it writes as many blocks, 80 apart, so that no leaf is replaced."""

import os

from cluster import cluster
from nbd import NbdError
from salvaged import BLOCK, check_export, connect
from two_sites import make
from verdict import CONTROL, conclude, need


def check():
    with cluster("--nodes", 1, "--hosts", 1, "--link-nodes", 1, "--rtt", "10ms") as c:
        truth = bytearray(make(c, "f", 48)["a"]["d"].read_bytes())
        c.run("copy", "east:f@base", "west")
        c.run("launch", "east:f", "--disks-only")
        changed = {n * (80 if CONTROL else 2) for n in range(150)}
        with connect(c, "east:f") as disk:
            for at in sorted(changed):
                truth[at * BLOCK : (at + 1) * BLOCK] = data = os.urandom(BLOCK)
                disk.write(at * BLOCK, data)
            disk.flush()
        c.dev("link", "set", "--rtt", "10ms", "--link", "1mbit")
        c.run("move", "east:f", "west", "--disks-only")
        c.dev("link", "cut")
        c.run("salvage", "west:f", "--force")
        missing = check_export(c, "west:f", truth)
        holes = {at for start, end in missing for at in range(start // BLOCK, end // BLOCK)}
        need(lambda: holes, 0, "some holes")
        unreadable = 0
        with connect(c, "west:f") as disk:
            for at in holes - changed:
                try:
                    disk.read(at * BLOCK, BLOCK)
                except NbdError:
                    unreadable += 1
        saw = f"150 blocks changed; {len(holes - changed)} unchanged ones are holes"
        return holes <= changed, f"{saw}, and {unreadable} of those fail to read"


conclude(check)
