# Takes 4 minutes
"""A lost chunk that only the fence of a dead host's disk misses is fetched from the paired site, also while one of its owners is down.

In the control no storage node is down."""

import os

from cluster import cluster
from lose_chunks import launch_over_unnoticed_loss
from nbd import Disk
from two_sites import uri
from verdict import CONTROL, conclude, until


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--link-nodes", 1, "--rtt", "5ms") as c:
        launch_over_unnoticed_loss(c, kill_owner=not CONTROL)
        disk = Disk(uri(c, "east:shop"))
        disk.write(17 * 4096, os.urandom(512))
        disk.flush()
        c.kill(*c.nodes("east", "host"))
        stopped = until(lambda: c.works("stop", "east:shop", "--force", timeout=200), 180, 1)
        return bool(stopped), f"stopped: {stopped}; {c.run('status', 'east')['problems']}"


conclude(check)
