"""If a forced bounded move has fenced a paused host and is then cancelled, that host's guest runs again once it is back."""

import os
import signal

from cluster import cluster
from real_guests import console, load, shown, vm
from two_sites import snapshots
from verdict import CONTROL, conclude, need, until


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--link", "1mbit", "--cache", "64MiB") as c:
        load(c, "east", "f", vm(c.scratch, "a", "flock=write"), vm(c.scratch, "b", "flock=once"))
        c.run("launch", "east:f")
        a, b = (console(c, "east:f", name) for name in "ab")

        def states():
            return [shown(c, "east:f", name)["state"] for name in "ab"]

        need(lambda: "FLOCK-WROTE" in a() and states()[1] == "off", 120, "the guests")
        (host,) = c.nodes("east", "host")
        if not CONTROL:
            os.kill(host["pid"], signal.SIGSTOP)
        try:
            flags = "--when", "complete", "--force", "--max-pause", "8s", "--detach"
            job = c.run("move", "east:f", "west", *flags)["job"]
            need(lambda: len(snapshots(c, "east:f")) > 1, 120, "the first round")
            c.run("job", "cancel", job)
        finally:
            os.kill(host["pid"], signal.SIGCONT)
        boot = f"boot {1 if CONTROL else 2}"
        is_back = until(lambda: boot in a() and states() == ["running", "off"], 90)
        is_left_off = "boot 2" not in b()
        return is_back and is_left_off, f"they show as {states()}; b stayed off: {is_left_off}"


conclude(check)
