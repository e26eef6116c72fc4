"""A move that was cancelled before its offer crossed is not `done` at its destination, also if that was promoted meanwhile.

News of the promotion must cross before the withdrawal, so many flocks try. In the control none is promoted."""

import os
import signal
import time

from cluster import cluster
from one_site_config import only_reaching
from two_sites import jobs, make
from verdict import CONTROL, conclude, need

FLOCKS = [f"shop{n}" for n in range(8)]


def check():
    with cluster("--nodes", 3, "--hosts", 1) as c:

        def ends(site):
            return [it["state"] for it in jobs(c, site) if it["kind"] == "move" and it["ended"]]

        for flock in FLOCKS:
            make(c, flock, mib=1)
            c.run("copy", f"east:{flock}@base", "west")
        c.dev("link", "cut")
        for flock in FLOCKS:
            job = c.run("move", f"east:{flock}", "west", "--disks-only", "--detach")["job"]
            with only_reaching("east", c.home / "config.toml"):
                c.run("job", "cancel", job)
            if not CONTROL:
                with only_reaching("west", c.home / "config.toml"):
                    c.run("promote", f"west:{flock}@base", "--force")
        # A cut link only holds letters up. This loses them.
        os.kill(c.dev("status")["link"]["pid"], signal.SIGKILL)
        time.sleep(3)
        c.dev("start", "link")
        c.dev("link", "heal")
        need(lambda: len(ends("east") + ends("west")) == 2 * len(FLOCKS), 30, "their ends")
        east, west = ends("east"), ends("west")
        return {*east, *west} == {"cancelled"}, f"the moves are {east} at east and {west} at west"


conclude(check)
