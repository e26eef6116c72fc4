# Takes 2 minutes
"""A lost chunk that a guest is the first to miss is fetched from the paired site, also while one of its owners is down."""

from cluster import cluster
from lose_chunks import lose
from nbd import Disk
from two_sites import make, uri
from verdict import CONTROL, conclude, need


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--link-nodes", 1, "--rtt", "5ms") as c:
        image = make(c, mib=1)["a"]["d"].read_bytes()
        c.run("copy", "east:shop@base", "west")
        need(lambda: c.run("status", "east")["healthy"], 30, "three copies")
        need(lambda: lose(c, "east", image[70000:70100]) == 3, 20, "their loss")
        if not CONTROL:
            c.kill(min(c.nodes("east", "storage"), key=lambda node: len(node["roles"])))
        need(lambda: c.works("launch", "east:shop", "--disks-only"), 60, "the launch")
        try:
            return Disk(uri(c, "east:shop"), 120).read(0, len(image)) == image, "the read ended"
        except TimeoutError:
            return False, f"a read has waited 120 s: {c.run('status', 'east')['problems']}"


conclude(check)
