# Expected to fail
"""An export that has been idle for half an hour is not ended because the clock was slow for a while. Needs cc."""

import os
import signal
import subprocess
import time

from partitioned_sites import ALL
from sites_by_hand import main
from stepped_clock import restart_with_clocks
from verdict import need

TIDY_S = 15 * 60 + 5


def trial(s, control):  # In the control the clock stays right.
    s.site("east", {"e1": ALL})
    clock = restart_with_clocks(s)["e1"]
    s.settle("east")
    s.load("east", "shop", {"a": os.urandom(192 << 20)})
    out, passed_s = s.home / "out", 0
    command = [s.program, "export", "east:shop@one", out]
    client = subprocess.Popen(command, env=s.env, stderr=subprocess.PIPE, text=True)
    try:
        need(lambda: list(out.glob("a/.partial-*")), 30, "the export", 0.002)
        client.send_signal(signal.SIGSTOP)
        time.sleep(1)
        for slow_s in (0 if control else 7200), 0:
            for _ in range(TIDY_S):
                passed_s += 1
                clock.set(passed_s - slow_s, passed_s)
                time.sleep(0.015)
            time.sleep(2)
        client.send_signal(signal.SIGCONT)
        said = client.communicate(timeout=90)[1]
    finally:
        client.kill()
    if client.returncode and "idle" not in said:
        raise RuntimeError(said)
    return not client.returncode, f"after 30 minutes: {said.strip() or 'it ended well'}"


main(trial)
