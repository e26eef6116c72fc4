"""A killed export is ended after an idle hour, also if the clock was a month ahead when it began. Needs cc."""

import os
import subprocess
import time

from partitioned_sites import ALL
from sites_by_hand import main
from stepped_clock import restart_with_clocks
from verdict import need

STEP_S, IDLE_S = 300, 3 * 3600


def trial(s, control):  # In the control the clock was right.
    s.site("east", {"e1": ALL})
    clock = restart_with_clocks(s)["e1"]
    s.settle("east")
    s.load("east", "shop", {"a": os.urandom(128 << 20)})
    s.load("east", "shop", {"a": bytes(128 << 20)}, "two", "--update")
    clock.set(0 if control else 30 * 24 * 3600)
    out = s.home / "out"
    client = subprocess.Popen([s.program, "export", "east:shop@one", out], env=s.env)
    try:
        need(lambda: list(out.glob("a/.partial-*")), 30, "the export", 0.002)
    finally:
        client.kill()
    time.sleep(1)
    clock.set(0)
    s.run("rm", "east:shop@one", "--yes")
    for passed_s in range(0, IDLE_S + 1, STEP_S):
        clock.set(passed_s, passed_s)
        time.sleep(0.5)
    for _ in range(3):
        need(lambda: s.run("gc", "east"), 60, "a cycle")
    stored = s.status("east")["stored_bytes"] >> 20
    return stored < 64, f"{stored} MiB are stored three hours later"


main(trial)
