# Expected to fail: see the README's known issues.
"""A project at its `--snapshots` quota cannot pile snapshots up by cancelling moves, also if it copies what each one left."""

import os

from cluster import cluster, uris
from nbd import Disk
from project_flock import import_as_acme
from verdict import CONTROL, conclude, need

QUOTA, TRIES = 1, 5


def trial():  # In the control nothing is copied.
    def names():
        return [it["name"] for it in acme("show", "east:shop")[1]["snapshots"]]

    with cluster("--nodes", 1, "--hosts", 1, "--link-nodes", 1, "--rtt", "5ms") as c:
        acme = import_as_acme(c)
        c.run("project", "set", "east", "acme", "--snapshots", QUOTA)
        c.run("link", "cap", "east", "west", "100kbit")
        disk = Disk(uris(acme("launch", "east:shop", "--disks-only")[1])["db", "d"])
        for _ in range(TRIES):
            disk.write(0, os.urandom(1 << 20))
            count = len(names())
            is_refused, job = acme("move", "east:shop", "west", "--when", "complete", "--detach")
            if is_refused:
                break
            need(lambda: len(names()) > count, 30, "the move's first round")
            acme("job", "cancel", job["job"])
            if not CONTROL:
                is_refused, job = acme("copy", f"east:shop@{names()[-1]}", "west", "--detach")
                if not is_refused:
                    acme("job", "cancel", job["job"])
        # projects.md lets one failed move leave a snapshot.
        return len(names()) <= QUOTA + 1, f"with a quota of {QUOTA}, acme has {names()}"


conclude(trial)
