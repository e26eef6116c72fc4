# Expected to fail: see the README's known issues.
"""Transfers that are open at the upgrade from 0.7.0 go on and end as done, also if a site was restored before they began.

The control restores nothing."""

import os
import shutil
import signal
from pathlib import Path

from cluster import binary
from sites_by_hand import main
from verdict import need, skip, until

if "FLOCKSHIFT_OLD_BIN" not in os.environ:
    skip("this case needs release 0.7.0 in FLOCKSHIFT_OLD_BIN")


def trial(s, control):
    def jobs(site):
        return s.run("job", "ls", site)["jobs"]

    s.found_pair()
    if not control:
        s.run("site", "backup", "west", "backup")
        s.stop("w1")
        shutil.rmtree(s.home / "w1/data/catalog")
        s.run("site", "restore", "backup", "--dir", s.home / "w1/node")
        s.start("w1")
        s.settle("west")
        need(lambda: all(it["state"] == "done" for it in jobs("west")), 60, "the restore's jobs")
        s.run("gc", "west")

    for flock in "moved", "copied":
        s.load("east", flock, {"vm": os.urandom(16 << 20)})
    s.run("launch", "east:moved", "--disks-only")
    s.run("link", "cap", "east", "west", "2mbit")
    ids = [
        s.run("move", "east:moved", "west", "--disks-only", "--when", "complete", "--detach")[
            "job"
        ],
        s.run("copy", "east:copied@one", "west", "--detach")["job"],
    ]
    for job in ids:
        need(lambda: s.run("job", "show", job)["link_bytes"] > 0, 60, "the transfers to begin")

    for name in "e1", "w1":
        s.stop(name, how=signal.SIGTERM)
        s.start(name, program=binary())
    s.program = binary()
    need(lambda: s.run("link", "cap", "east", "west", "off"), 60, "the upgraded sites")
    until(lambda: all(it["ended"] for it in jobs("east")), 90)
    ends = [(it["kind"], it["state"], it["error"]) for it in jobs("east") if it["job"] in ids]
    home = s.run("show", "east:moved")["home"]
    is_right = home == "west" and all(state == "done" for _, state, _ in ends)
    return is_right, f"the moved flock lives at {home}, and the jobs ended as {ends}"


main(trial, Path(os.environ["FLOCKSHIFT_OLD_BIN"]).resolve())
