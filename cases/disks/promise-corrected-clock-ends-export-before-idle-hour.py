"""An export that has been idle for half an hour is not ended because the clock was slow for a while. Needs cc."""

import os
import time

from partitioned_sites import ALL
from paused_export import TIDY_S, export_around
from sites_by_hand import main
from stepped_clock import restart_with_clocks


def trial(s, control):  # In the control the clock stays right.
    s.site("east", {"e1": ALL})
    clock = restart_with_clocks(s)["e1"]
    s.settle("east")
    s.load("east", "shop", {"a": os.urandom(192 << 20)})

    def pass_time():
        passed_s = 0
        for slow_s in (0 if control else 7200), 0:
            for _ in range(TIDY_S):
                passed_s += 1
                clock.set(passed_s - slow_s, passed_s)
                time.sleep(0.015)
            time.sleep(2)

    error = export_around(s, s.home / "out", pass_time)
    return not error, f"after 30 minutes: {error or 'it ended well'}"


main(trial)
