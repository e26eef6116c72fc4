"""A live move's `pause_ms` covers the whole pause, also if the letter that hands the flock over is held up."""

import os
import signal
import time

from cluster import cluster
from real_guests import console, load, vm
from verdict import CONTROL, conclude, need

HELD_S = 0 if CONTROL else 12


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "1s", "--cache", "64MiB") as c:
        load(c, "east", "f", vm(c.scratch, "a", script="while sleep 0.2; do echo TICK; done"))
        c.run("launch", "east:f")
        need(lambda: "TICK" in console(c, "east:f", "a")(), 120, "the guest")
        far_end = [node["pid"] for node in c.nodes("west", "link")]
        job = c.run("move", "east:f", "west", "--live", "--max-pause", "10s", "--detach")["job"]
        need(lambda: c.run("show", "east:f")["home"] == "west", 120, "the hand-over", 0.01)
        try:
            for pid in far_end:
                os.kill(pid, signal.SIGSTOP)
            time.sleep(HELD_S)
            logs = c.home.glob("west-host-*/**/consoles/*.log")
            need(
                lambda: CONTROL or all(b"TICK" not in it.read_bytes() for it in logs), 0, "a pause"
            )
        finally:
            for pid in far_end:
                os.kill(pid, signal.SIGCONT)
        first = need(lambda: c.run("job", "show", job)["pause_ms"], 120, "the guest to go on")
        need(lambda: c.works("job", "wait", job), 120, "the move")
        views = (it for site in ("east", "west") for it in c.run("job", "ls", site)["jobs"])
        pauses = [it["pause_ms"] for it in views if it["job"] == job]
        is_right = len(pauses) == 2 and min(first, *pauses) >= HELD_S * 1000
        return (
            is_right,
            f"it paused for over {HELD_S} s, and the sites say {first} ms and then {pauses}",
        )


conclude(check)
