# Takes 2 minutes
"""A lost chunk that a guest is the first to miss is fetched from the paired site, also while one of its owners is down."""

from cluster import cluster
from lose_chunks import launch_over_unnoticed_loss
from nbd import Disk
from two_sites import uri
from verdict import CONTROL, conclude


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--link-nodes", 1, "--rtt", "5ms") as c:
        image = launch_over_unnoticed_loss(c, kill_owner=not CONTROL)
        try:
            return Disk(uri(c, "east:shop"), 120).read(0, len(image)) == image, "the read ended"
        except TimeoutError:
            return False, f"a read has waited 120 s: {c.run('status', 'east')['problems']}"


conclude(check)
