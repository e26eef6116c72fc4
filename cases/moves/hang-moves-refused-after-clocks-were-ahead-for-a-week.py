"""Once both sites' clocks have been ahead for over a week and are set right, flocks can be moved."""

import os

from sites_by_hand import main
from stepped_clock import Clock
from verdict import need

DAY_S, TIDY_PERIOD_S = 86400, 900


def trial(sites, control):
    def set_clocks(days, timers_s):
        for clock in clocks.values():
            clock.set(days * DAY_S, timers_s)

    def has_no_job():
        return not sites.run("job", "ls", "west")["jobs"]

    sites.found_pair()
    clocks = {name: Clock(sites.home / name) for name in sites.nodes}
    for name, clock in clocks.items():
        sites.stop(name)
        sites.start(name, env=clock.env)
    sites.settle("east")
    sites.settle("west")
    sites.load("east", "shop", {"a": os.urandom(1 << 20)})

    error_days = 0 if control else 30
    set_clocks(error_days, 0)
    sites.run("copy", "east:shop@one", "west")
    need(
        lambda: all(not job["runner"] for job in sites.run("job", "ls", "west")["jobs"]),
        30,
        "the end",
    )
    set_clocks(error_days + 8, TIDY_PERIOD_S)
    need(has_no_job, 60, "pruning")
    set_clocks(8, TIDY_PERIOD_S)
    worked, reply = sites.attempt("move", "east:shop", "west", "--disks-only")
    return worked, f"after the clocks were set right, the move gave: {reply}"


main(trial)
