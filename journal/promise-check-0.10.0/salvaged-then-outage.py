"""A flock is salvaged with the link cut, and its new site then loses power. Prints what a launch says before and after
`site resume --force`, and compares the write that the flock made there."""

import os
import time

from cluster import cluster, noise
from nbd import Disk
from verdict import conclude, need


def check():
    with cluster("--nodes", 1, "--hosts", 1, "--link-nodes", 1, "--rtt", "20ms") as c:
        c.run("link", "cap", "east", "west", "100kbit")
        c.load("east", "f", {"a": {"root": noise(c.scratch / "f.raw", 8)}}, "one")
        c.run("launch", "east:f", "--disks-only")
        c.run("move", "east:f", "west")
        disk = Disk(c.disks("west:f")[0])
        disk.write(0, block := os.urandom(4096))
        disk.flush()
        disk.close()
        c.dev("link", "cut")
        need(lambda: c.works("salvage", "west:f", "--force"), 60, "the salvage", 1)
        c.run("stop", "west:f")
        (node,) = c.nodes("west", "storage")
        c.kill(node)
        time.sleep(10)
        c.dev("start", node["name"])
        need(lambda: c.works("ls", "west"), 60, "west")
        starts = c.works("launch", "west:f", "--disks-only")
        c.works("site", "resume", "west", "--force")
        c.run("launch", "west:f", "--disks-only")
        is_kept = Disk(c.disks("west:f")[0]).read(0, 4096) == block
        return is_kept, f"starts unasked: {starts}; its write is kept: {is_kept}"


conclude(check)
