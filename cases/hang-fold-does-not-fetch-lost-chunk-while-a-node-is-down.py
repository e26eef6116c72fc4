# Takes 3 minutes
"""A lost chunk that a guest's sector write is the first to miss is fetched from the paired site, also while one of its owners is down.

In the control no node is down."""

import os

from cluster import cluster
from lose_chunks import lose
from nbd import Disk
from two_sites import make, uri
from verdict import CONTROL, conclude, need, until


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--link-nodes", 1, "--rtt", "5ms") as c:
        image = make(c, mib=1)["a"]["d"].read_bytes()
        c.run("copy", "east:shop@base", "west")
        need(lambda: c.run("status", "east")["healthy"], 30, "three copies")
        need(lambda: lose(c, "east", image[70000:70100]) == 3, 20, "their loss")
        if not CONTROL:
            c.kill(min(c.nodes("east", "storage"), key=lambda node: len(node["roles"])))
        need(lambda: c.works("launch", "east:shop", "--disks-only"), 60, "the launch")
        disk = Disk(uri(c, "east:shop"), 120)
        disk.write(17 * 4096, os.urandom(512))
        disk.flush()
        saved = until(lambda: c.works("snapshot", "east:shop", timeout=75), 140, 1)
        return bool(saved), f"saved: {saved}; {c.run('status', 'east')['problems']}"


conclude(check)
