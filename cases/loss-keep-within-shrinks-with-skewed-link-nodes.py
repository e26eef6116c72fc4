# Expected to fail: see the README's known issues.
"""`--keep-within` keeps every snapshot within its time of the newest, also if two link nodes' clocks differ a little."""

import os
import time

from partitioned_sites import ALL
from sites_by_hand import main
from stepped_clock import Clock
from verdict import SetUpFailed

SKEW_S, WINDOW_S, TURNS = 30, 120, 40


def trial(s, control):  # In the control the clocks agree.
    s.site("east", {"e1": ALL, "e2": "link,storage"})
    clock = Clock(s.home / "e2")
    clock.set(0 if control else SKEW_S)
    s.stop("e2")
    s.start("e2", env=clock.env)
    s.settle("east")
    s.load("east", "shop", {"a": os.urandom(1 << 20)})
    s.run("launch", "east:shop", "--disks-only")
    began, seen = time.monotonic(), set()
    s.run("protect", "east:shop", "--every", "1s", "--keep-within", f"{WINDOW_S}s")
    # Until then every snapshot is in the window, by either clock or by both.
    while len(seen) < TURNS and (spent := time.monotonic() - began) < WINDOW_S - SKEW_S - 10:
        now = {it["name"] for it in s.run("show", "east:shop")["snapshots"]} - {"one"}
        if gone := seen - now:
            return False, (
                f"{spent:.0f} s after the first snapshot, --keep-within {WINDOW_S}s has deleted "
                f"{sorted(gone)} and keeps {len(now)}"
            )
        seen = now
        time.sleep(0.5)
    if len(seen) < TURNS:
        raise SetUpFailed(f"only {len(seen)} snapshots were made")
    return True, f"all {len(seen)} snapshots stayed"


main(trial)
