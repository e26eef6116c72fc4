# Takes 2 minutes
"""A chunk that is known to be lost is fetched from the paired site, also while one storage node is down."""

import time
from pathlib import Path

from cluster import cluster
from lose_chunks import lose
from nbd import Disk
from two_sites import make, uri
from verdict import CONTROL, conclude, need


def check():
    with cluster("--nodes", 4, "--hosts", 1, "--link-nodes", 1, "--rtt", "5ms") as c:
        image = make(c, mib=1)["a"]["d"].read_bytes()
        c.run("copy", "east:shop@base", "west")
        make(c, "other", mib=1, site="west")
        c.dev("link", "cut")
        need(lambda: lose(c, "east", image[70000:70100]) == 3, 20, "three copies")
        c.works("verify", "east:shop@base")
        need(lambda: len(c.run("status", "east")["damaged"]) == 2, 60, "the survey")
        if not CONTROL:
            # One that has no other role, and owns the chunk.
            def has_it(node):
                packs = Path(node["data_dir"], "store/packs").iterdir()
                return any(image[69900:70000] in pack.read_bytes() for pack in packs)

            nodes = [n for n in c.nodes("east", "storage") if has_it(n)]
            c.kill(min(nodes, key=lambda node: len(node["roles"])))
        # Lets the fetch that is under way give up.
        time.sleep(30)
        c.dev("link", "heal")
        need(lambda: c.works("copy", "west:other@base", "east"), 90, "the link")
        # A change of the members cuts the rest between two rounds of mending short.
        (host,) = c.nodes("east", "host")
        c.kill(host)
        c.dev("start", host["name"])
        need(lambda: c.works("launch", "east:shop", "--disks-only"), 60, "the launch")
        try:
            return Disk(uri(c, "east:shop"), 90).read(0, len(image)) == image, "the read ended"
        except TimeoutError:
            return False, f"a read has waited 90 s: {c.run('status', 'east')['problems']}"


conclude(check)
