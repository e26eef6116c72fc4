"""A plain `stop` waits for a slow guest through two short restarts of its agent, 25 s apart. With --control there is one."""

import time
from concurrent.futures import ThreadPoolExecutor

from cluster import cluster
from hooks import set_hooks, status_by
from two_sites import attempt, make
from verdict import CONTROL, conclude, need


def check():
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1) as c:
        make(c)
        on, asked = c.scratch / "on", c.scratch / "asked"
        start, stop = (f"#!/bin/sh\ntouch {it}\n" for it in (on, asked))
        set_hooks(c, c.nodes("east", "host")[0], start=start, stop=stop, status=status_by(str(on)))
        need(lambda: c.works("launch", "east:shop", "--disks-only"), 60, "the launch")
        with ThreadPoolExecutor() as pool:
            stopping = pool.submit(attempt, c, "stop", "east:shop", timeout=180)
            need(asked.exists, 30, "the guest to be asked")
            for pause in [1] if CONTROL else [25, 1]:
                (host,) = c.nodes("east", "host")
                c.kill(host)
                time.sleep(1)
                c.dev("start", host["name"])
                time.sleep(pause)
            on.unlink()
        error = stopping.result()[1]
        return not error, error or "the stop worked"


conclude(check)
