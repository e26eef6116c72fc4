"""`promote --force` at the source of a live hand-over that has had no answer ends the guests that lay paused for it."""

import os
import signal

from cluster import cluster
from real_guests import console, load, qemus, vm
from verdict import CONTROL, conclude, need, until


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "1s", "--cache", "64MiB") as c:
        load(c, "east", "f", vm(c.scratch, "a"))
        c.run("launch", "east:f")
        need(lambda: "FLOCK-READY" in console(c, "east:f", "a")(), 120, "the guest")
        (guest,) = qemus(c)
        far_end = [node["pid"] for node in c.nodes("west", "link")]
        live = () if CONTROL else ("--live", "--max-pause", "30s")
        c.run("move", "east:f", "west", "--detach", *live)
        need(lambda: c.run("show", "east:f")["home"] == "west", 240, "the hand-over", 0.01)
        try:
            for pid in far_end:
                os.kill(pid, signal.SIGSTOP)
            c.run("promote", "east:f", "--force")
            is_gone = until(lambda: guest not in qemus(c), 60)
        finally:
            for pid in far_end:
                os.kill(pid, signal.SIGCONT)
        return is_gone, f"after the promotion, the paused QEMU {'ended' if is_gone else 'stayed'}"


conclude(check)
