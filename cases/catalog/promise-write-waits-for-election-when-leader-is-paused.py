"""A guest's write waits less than 0.5 s for a paused node of three, also for the one that leads the catalog.

Each node is paused in turn, so one of them is the leader. In the control none is."""

import os
import signal
import time
from contextlib import closing

from cluster import cluster
from nbd import Disk
from two_sites import make
from verdict import CONTROL, conclude, until


def check() -> tuple[bool, str]:
    with cluster("--nodes", 3, "--hosts", 1) as c:
        make(c, mib=1)
        c.run("launch", "east:shop", "--disks-only")
        waits = {}
        with closing(Disk(*c.disks("east:shop"))) as disk:
            for node in c.nodes("east", "storage"):
                disk.write(0, os.urandom(4096))
                until(lambda: c.run("status", "east")["healthy"], 30)
                os.kill(node["pid"], signal.SIGCONT if CONTROL else signal.SIGSTOP)
                try:
                    began = time.monotonic()
                    disk.write(0, os.urandom(4096))
                    waits[node["name"]] = round(time.monotonic() - began, 2)
                finally:
                    os.kill(node["pid"], signal.SIGCONT)
        return max(waits.values()) < 0.5, f"seconds that a write waited: {waits}"


conclude(check)
