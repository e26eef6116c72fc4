"""A drain moves a BIOS guest that was launched while the link was cut, once the link heals.

In the control the drain begins after that."""

import os
import time

from bios_disks import entry, flock_of, heal, launch_across_cut, write_disks
from client_tools import finish, start
from cluster import cluster
from real_guests import shown
from two_sites import jobs
from verdict import CONTROL, conclude, need

FLOCK = flock_of(entry("web", "data", "root"))


def check():
    with cluster("--nodes", 3, "--hosts", 2, "--rtt", "20ms", "--cache", "64MiB") as c:

        def web():
            return shown(c, "west:g", "web")

        write_disks(c.scratch, 8)
        (c.scratch / "data.raw").write_bytes(bytes(512) + os.urandom((8 << 20) - 512))
        job, launch = launch_across_cut(c, FLOCK)
        time.sleep(13)
        host = web()["host"]
        words = "node", "drain", "west", host, "--wait"
        drain = None if CONTROL else start(c, *words)
        time.sleep(2)
        heal(c)
        finish(launch)
        c.run("job", "wait", job, timeout=90)
        need(lambda: web()["state"] == "running", 60, "the guest to run")
        status, reply = finish(drain or start(c, *words), 30)
        drains = [it["state"] for it in jobs(c, "west") if it["kind"] == "drain"]
        return not status, f"drain of {host}: {reply}; jobs: {drains}; it runs on {web()['host']}"


conclude(check)
