"""Once both sites' clocks have been ahead for some hours and are set right, a schedule's copies go on, and `age_s` is true."""

import os
import time

from partitioned_sites import put
from sites_by_hand import main
from stepped_clock import restart_with_clocks
from verdict import need, until

HOUR_S, TIDY_PERIOD_S = 3600, 900


def trial(sites, control):  # In the control only east's clock is wrong.
    def protection():
        return sites.run("show", "east:shop")["protection"]

    def jobs_at_west():
        return [job["job"] for job in sites.run("job", "ls", "west")["jobs"]]

    def set_clocks(error_s, elapsed_s):
        timers_s = TIDY_PERIOD_S if elapsed_s else 0
        clocks["e1"].set(error_s + elapsed_s, timers_s)
        clocks["w1"].set((0 if control else error_s) + elapsed_s, timers_s)

    def copies_go_on(seconds):
        for _ in range(2):  # The first may have been under way.
            last = protection()["snapshot"]
            if not until(lambda last=last: protection()["snapshot"] != last, seconds):
                return False
        return True

    sites.found_pair()
    clocks = restart_with_clocks(sites)
    sites.settle("east")
    sites.settle("west")
    sites.load("east", "shop", {"a": os.urandom(1 << 20)})
    sites.run("launch", "east:shop", "--disks-only")

    set_clocks(30 * 24 * HOUR_S, 0)
    sites.run("protect", "east:shop", "west", "--every", "1s")
    need(lambda: copies_go_on(10), 30, "copies")
    first = jobs_at_west()[0]
    set_clocks(30 * 24 * HOUR_S, 2 * HOUR_S)  # Two hours pass, and old jobs are pruned.
    need(lambda: copies_go_on(10) and (control or first not in jobs_at_west()), 40, "pruning")

    sites.run("job", "limits", "east", "--copies", 0)
    set_clocks(0, 2 * HOUR_S)
    corrected = time.monotonic()
    if protection()["age_s"] == 0:
        return False, "with no copy since the clocks were set right, age_s is 0"
    sites.run("job", "limits", "east", "--copies", 4)
    put(sites, "east:shop", "new work")
    goes_on, now = copies_go_on(15), protection()
    return goes_on, (
        f"{time.monotonic() - corrected:.0f} s after the clocks were set right, "
        f"age_s is {now['age_s']} and the error is: {now['error']}"
    )


main(trial)
