"""After protection.md's take-over from a site that never returns, deleting the flock gives its space back and leaves no job."""

import os
import time

from sites_by_hand import main
from verdict import (
    SetUpFailed,
    until,
)

MIB = 16


def trial(s, control):
    s.found_pair()
    s.load("east", "shop", {"db": os.urandom(MIB << 20)})
    s.run("protect", "east:shop", "west", "--every", "15m")
    if not until(lambda: s.run("show", "east:shop")["protection"]["snapshot"], 60):
        raise SetUpFailed("no copy reached west")
    s.stop("e1")
    # protection.md, "Taking over", with the sites left paired.
    s.run("promote", "west:shop", "--force")
    s.run("launch", "west:shop", "--disks-only")
    time.sleep(3)
    s.run("protect", "west:shop", "--off")
    if control:
        s.start("e1")
    # The customer leaves.
    s.run("stop", "west:shop")
    s.run("rm", "west:shop", "--yes")
    time.sleep(10)

    def is_open(job):
        return job["state"] not in ("done", "failed", "cancelled")

    refusals = [
        s.attempt("job", "cancel", job["job"])[1]
        for job in s.run("job", "ls", "west")["jobs"]
        if is_open(job)
    ]
    for _ in range(6):
        cycle = s.run("gc", "west")
        time.sleep(1)
    stored, flocks = s.status("west")["stored_bytes"], s.run("ls", "west")["flocks"]
    left = [
        (job["kind"], job["state"]) for job in s.run("job", "ls", "west")["jobs"] if is_open(job)
    ]
    print("gc:", cycle, "\ncancel:", refusals)
    return (
        stored < 1 << 20 and not left,
        f"west has {len(flocks)} flocks and stores {stored} bytes after six cycles; open jobs: {left}",
    )


main(trial)
