"""A `freeze = true` guest is thawed after a snapshot, also if its agent had only one file descriptor to spare meanwhile."""

import os
import resource
import time

from client_tools import attempt
from cluster import cluster
from real_guests import console, load, shown, vm
from verdict import (
    CONTROL,
    conclude,
    need,
    until,
)

WRITER = 'n=0; while n=$((n + 1)) && echo $n > /mnt/n; do echo "WROTE $n"; sleep 0.2; done'


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "20ms", "--cache", "64MiB") as c:
        load(
            c,
            "east",
            "f",
            vm(c.scratch, "a", script=WRITER, agent=True, more="freeze = true", memory="192MiB"),
        )
        c.run("launch", "east:f")
        log, agent = console(c, "east:f", "a"), c.nodes("east", "host")[0]["pid"]
        need(lambda: "WROTE" in log(), 90, "the guest")
        need(lambda: c.works("snapshot", "east:f"), 60, "a first snapshot")
        # Every link node then has its connections to the host.
        for _ in range(10):
            c.run("snapshot", "east:f")
        limits = resource.prlimit(agent, resource.RLIMIT_NOFILE)
        free = sorted(set(range(4096)) - set(map(int, os.listdir(f"/proc/{agent}/fd"))))
        resource.prlimit(agent, resource.RLIMIT_NOFILE, (free[20 if CONTROL else 1], limits[1]))
        status, reply = attempt(c, "snapshot", "east:f")
        resource.prlimit(agent, resource.RLIMIT_NOFILE, limits)
        time.sleep(1)
        before = log().count("WROTE")
        writes = until(lambda: log().count("WROTE") > before + 1, 45)
        a = shown(c, "east:f", "a")
        return writes, (
            f"`snapshot` exited {status} ({reply.get('error')}); the guest {'writes on' if writes else 'has not written for 45 s'}, "
            f"and `show` says {a['state']}, error {a['error']}"
        )


conclude(check)
