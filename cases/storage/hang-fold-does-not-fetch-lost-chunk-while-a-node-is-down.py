# Takes 3 minutes
"""A lost chunk that a guest's sector write is the first to miss is fetched from the paired site, also while one of its owners is down.

In the control no node is down."""

import os

from cluster import cluster
from lose_chunks import launch_over_unnoticed_loss
from nbd import Disk
from two_sites import uri
from verdict import CONTROL, conclude, until


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--link-nodes", 1, "--rtt", "5ms") as c:
        launch_over_unnoticed_loss(c, kill_owner=not CONTROL)
        disk = Disk(uri(c, "east:shop"), 120)
        disk.write(17 * 4096, os.urandom(512))
        disk.flush()
        saved = until(lambda: c.works("snapshot", "east:shop", timeout=75), 140, 1)
        return bool(saved), f"saved: {saved}; {c.run('status', 'east')['problems']}"


conclude(check)
