"""Among many moves, whose figures are stored seldom, a job soon says that its boot set is here.

In the control it is the only move."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from sites_by_hand import Sites, main
from verdict import need

# Each job's figures are then stored every 24 s.
MOVES = 120


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def move(name: str) -> str:
        s.run("launch", "east:f", "--as", name, "--disks-only")
        return s.run("move", f"east:{name}", "west")["job"]

    s.found_pair()
    s.load("east", "f", {"db": os.urandom(64 << 20)})
    s.run("link", "cap", "east", "west", "1mbit")
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(move, [f"f{number}" for number in range(0 if control else MOVES)]))
    job, began = move("last"), time.monotonic()

    def shown() -> dict:
        return next(it for it in s.run("job", "ls", "west")["jobs"] if it["job"] == job)

    need(lambda: shown()["boot_set_here"], 60, "an empty boot set")
    took = time.monotonic() - began
    need(lambda: shown()["depends_on_source"], 0, "a move that is not through")
    return took < 12, f"the boot set was reported after {took:.1f} s"


main(trial)
