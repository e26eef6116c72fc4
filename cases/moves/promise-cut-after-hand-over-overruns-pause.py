# Expected to fail: If the other site falls silent just after a live move's hand-over, or a site is slow to fence or attach disks, the guests stay paused past `--max-pause`.
"""A live move's guests are paused for no longer than --max-pause, also if the far site falls silent just after the hand-over."""

import os
import signal

from cluster import cluster
from real_guests import console, load, vm
from verdict import CONTROL, conclude, need, until

BOUND_S = 10


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "1s", "--cache", "64MiB") as c:

        def ticks():
            logs = c.home.glob("*-host-*/**/consoles/*.log")
            return sum(log.read_text(errors="replace").count("TICK") for log in logs)

        load(c, "east", "f", vm(c.scratch, "a", script="while sleep 0.2; do echo TICK; done"))
        c.run("launch", "east:f")
        need(lambda: "TICK" in console(c, "east:f", "a")(), 120, "the guest")
        # The emulator's cut would still deliver the letter that is on its way.
        far_end = [] if CONTROL else [node["pid"] for node in c.nodes("west", "link")]
        c.run("move", "east:f", "west", "--live", "--max-pause", f"{BOUND_S}s", "--detach")
        need(lambda: c.run("show", "east:f")["home"] == "west", 120, "the hand-over", 0.01)
        try:
            for pid in far_end:
                os.kill(pid, signal.SIGSTOP)
            before = ticks()
            runs = until(lambda: ticks() > before, BOUND_S)
        finally:
            for pid in far_end:
                os.kill(pid, signal.SIGCONT)
        return (
            runs,
            f"in the {BOUND_S} s after the hand-over it ran at {'one' if runs else 'no'} site",
        )


conclude(check)
