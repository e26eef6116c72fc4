# Expected to fail: see the README's known issues.
"""`jobs_remaining_bytes` counts the bytes of an evacuation once, and not for both the plan and its moves."""

import os
import re

from site_reports import get
from sites_by_hand import main
from verdict import need

FLOCKS, BYTES = ("a", "b", "c"), 8 << 20


def trial(s, control):  # In the control each flock is moved by a command of its own.
    def moves():
        jobs = s.run("job", "ls", "east")["jobs"]
        return [job for job in jobs if job["kind"] == "move" and job["offered"]]

    s.found_pair()
    s.run("link", "cap", "west", "east", "1mbit")
    for flock in FLOCKS:
        s.load("east", flock, {"a": os.urandom(BYTES)})
        if control:
            s.run("move", f"east:{flock}", "west", "--keep-stopped", "--detach")
    if not control:
        s.run("site", "evacuate", "east", "west", "--detach")
    need(lambda: len(moves()) == len(FLOCKS), 60, "the moves to begin")
    metrics = get(s, "east", "/metrics")
    left = int(re.search(r"(?m)^flockshift_status_jobs_remaining_bytes (\d+)", metrics)[1])
    return left <= len(FLOCKS) * BYTES, (
        f"east's flocks hold {len(FLOCKS) * BYTES} bytes in all; jobs_remaining_bytes is {left}"
    )


main(trial)
