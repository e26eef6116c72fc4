"""`move` refuses a flock that was restored to a snapshot known to be damaged, also once it has changed.

The control does not grow the disk between the restore and the move.
"""

import time

from cluster import cluster
from lose_chunks import lose
from two_sites import attempt, make
from verdict import CONTROL, conclude, need, until

ROUNDS = 3  # The site's own next look at the flock may come in between.


def check() -> tuple[bool, str]:
    with cluster("--nodes", 3, "--hosts", 1, "--link-nodes", 1, "--rtt", "10ms") as c:

        def damaged(site: str) -> list[str]:
            return list(c.run("status", site)["damaged"])

        image = make(c)["a"]["d"].read_bytes()
        make(c, snapshot="sound")
        need(lambda: c.run("status", "east")["healthy"], 60, "three copies")
        need(lambda: lose(c, "east", image[70000:70100]) == 3, 0, "a chunk's loss")
        attempt(c, "verify", "east:shop@base")
        need(lambda: "default/shop@base" in damaged("east"), 60, "the damage to be known")
        for _ in range(ROUNDS):
            need(lambda: "default/shop" not in damaged("east"), 60, "a sound present state")
            time.sleep(4.3)
            if not c.works("restore", "east:shop@base"):
                return True, "the restore is refused"
            if not CONTROL:
                attempt(c, "disk", "resize", "east:shop", "a", "d", "5MiB")
            attempt(c, "move", "east:shop", "west", "--disks-only", timeout=60)
            if c.run("show", "east:shop")["home"] == "west":
                there = until(lambda: damaged("west"), 40)
                return False, f"the flock was handed over, and west lists as damaged {there}"
            need(lambda: c.works("restore", "east:shop@sound"), 30, "the way back")
        return True, "each move was refused"


conclude(check)
