"""A `launch` that meets the restart of a host's agent leaves that host's guest running, with its memory.
With --control it comes after the restart."""

import time
from concurrent.futures import ThreadPoolExecutor

from cluster import cluster
from real_guests import console, load, qemus, shown, vm
from verdict import CONTROL, conclude, need


def check() -> tuple[bool, str]:
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 2, "--cache", "64MiB") as c:
        load(c, "east", "f", vm(c.scratch, "a"))
        host = c.run("launch", "east:f")["vms"][0]["host"]
        need(lambda: "FLOCK-READY" in console(c, "east:f", "a")(), 120, "the guest")
        first = qemus(c)
        c.kill(next(it for it in c.nodes("east", "host") if it["name"] == host))
        with ThreadPoolExecutor() as pool:
            restart = pool.submit(lambda: (time.sleep(3), c.dev("start", host)))
            if CONTROL:
                restart.result()
            c.run("launch", "east:f")
            restart.result()
        now = shown(c, "east:f", "a")["host"]
        return now == host and qemus(c) == first, f"the guest was on {host}, and is on {now}"


conclude(check)
