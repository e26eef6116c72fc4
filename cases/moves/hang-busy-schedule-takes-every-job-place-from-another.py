"""A schedule gets a place in its project's `--jobs` quota, though another's copies follow each other without a pause.

The project may have one job. The second schedule must make a copy before the first has made twenty more. In the control
the first one's interval is an hour."""

import os

from sites_by_hand import Sites, main
from verdict import need

PROJECT = "--project", "acme"
TURNS = 20


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def copies(flock: str) -> set[str]:
        jobs = s.run("job", "ls", "east")["jobs"]
        done = (it for it in jobs if it["kind"] == "copy" and it["state"] == "done")
        return {it["job"] for it in done if it["flock"].endswith(flock)}

    def is_decided() -> bool:
        busy.update(copies("busy"))
        return bool(copies("calm")) or len(busy) > TURNS

    s.found_pair()
    for flock in "busy", "calm":
        s.load("east", flock, {"vm": os.urandom(1 << 20)}, "one", *PROJECT)
    s.run("launch", "east:busy", "--disks-only", *PROJECT)
    s.run("project", "set", "east", "acme", "--jobs", 1)
    # A project's copy takes at least 2 s (api.md).
    s.run("protect", "east:busy", "west", "--every", "1h" if control else "1s", *PROJECT)
    busy: set[str] = need(lambda: copies("busy"), 120, "the first copy")
    s.run("protect", "east:calm", "west", "--every", "5s", *PROJECT)
    need(is_decided, 600, "either to go on", 0.5)
    count = len(copies("calm"))
    return count > 0, f"the calm flock has had {count} copies, and the busy one {len(busy)}"


main(trial)
