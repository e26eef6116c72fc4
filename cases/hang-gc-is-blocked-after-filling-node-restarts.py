# Expected to fail: see the README's known issues.
"""Collection frees a deleted flock although the link node was restarted while it was filling holes.

The control restarts the node only after the filling has ended."""

import os
import signal
import time

from salvaged import MIB, await_filling
from sites_by_hand import main
from verdict import need, until


def restart(s):
    s.stop("w1", how=signal.SIGTERM)
    s.start("w1")
    need(lambda: s.status("west"), 60, "west to start")


def trial(s, control):
    s.found_pair()
    s.load("east", "shop", {"a": os.urandom(12 * MIB)})
    s.run("link", "cap", "east", "west", "500kbit")
    s.run("move", "east:shop", "west", "--disks-only")
    need(lambda: s.run("salvage", "west:shop", "--force")["incomplete"], 30, "holes")
    time.sleep(4)
    if not control:
        restart(s)
    need(lambda: s.attempt("link", "cap", "east", "west", "off")[0], 30, "the cap to go")
    await_filling(s, "west:shop")
    s.settle("west")
    if control:
        restart(s)
        s.settle("west")

    s.load("west", "junk", {"a": os.urandom(32 * MIB)})
    s.run("rm", "west:junk", "--yes")
    reports = []

    def is_freed():
        reports.append(s.run("gc", "west"))
        return sum(it["bytes_freed"] for it in reports) >= 32 * MIB

    is_right = bool(until(is_freed, 75, 1))
    freed, state = sum(it["bytes_freed"] for it in reports), s.status("west")["state"]
    return (
        is_right,
        f"{len(reports)} runs of gc freed {freed} bytes at a site that is {state}: {reports[-1]}",
    )


main(trial)
