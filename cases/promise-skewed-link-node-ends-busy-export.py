"""An export that is minutes old is not ended as idle because one link node's clock is two hours off. Needs cc."""

import os
import signal
import subprocess
import time

from partitioned_sites import ALL
from sites_by_hand import main
from stepped_clock import restart_with_clocks
from verdict import need

TIDY_S = 15 * 60 + 5


def trial(sites, control):  # In the control the clocks are half an hour apart.
    sites.site("east", {"e1": ALL, "e2": "link"})
    clocks = restart_with_clocks(sites)
    sites.settle("east")
    sites.load("east", "shop", {"a": os.urandom(192 << 20)})
    skew_s, timers_s, config = (1800 if control else 7200), 0, sites.config.read_text()
    urls = next(line for line in config.splitlines() if line.startswith("urls"))
    # Which node tidies goes by their names, so each has its turn at being ahead.
    for ahead, asked in (("e1", 3), ("e2", 1)):

        def set_clocks(ahead=ahead):
            for name, clock in clocks.items():
                clock.set(skew_s * (name == ahead), timers_s)

        set_clocks()
        url = urls.split('"')[asked]
        sites.config.write_text(config.replace(urls, f'urls = ["{url}"]'))
        out = sites.home / f"out-{ahead}"
        command = [sites.program, "export", "east:shop@one", out]
        client = subprocess.Popen(command, env=sites.env, stderr=subprocess.PIPE, text=True)
        try:
            need(lambda out=out: list(out.glob("a/.partial-*")), 30, "the export", 0.002)
            # Stands for a large disk: it lasts until the quarter-hourly tidying, brought forward.
            client.send_signal(signal.SIGSTOP)
            time.sleep(1)
            for _ in range(TIDY_S):
                timers_s += 1
                set_clocks()
                time.sleep(0.015)
            time.sleep(2)
            client.send_signal(signal.SIGCONT)
            said = client.communicate(timeout=90)[1]
        finally:
            client.kill()
        if client.returncode:
            if "idle" not in said:
                raise RuntimeError(said)
            return False, f"with {ahead} ahead: {said.strip()}"
    return True, "both exports ended well"


main(trial)
