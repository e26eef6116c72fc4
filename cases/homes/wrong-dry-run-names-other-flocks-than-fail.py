"""Where a quota or room fits only some flocks, an evacuation fails just those that its dry run named.

In the control all fit."""

import os

from dry_runs import dry_run
from failed_over import run_plan
from partitioned_sites import ALL
from sites_by_hand import Sites, main


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    def compare(pattern: str) -> list[list[str]]:
        command = ("site", "evacuate", "east", "west", "--match", pattern)
        reports = dry_run(sites, *command), run_plan(sites, *command)
        return [[it["flock"] for it in report["flocks"] if it["error"]] for report in reports]

    sites.site("east", {"e1": ALL})
    sites.found("west", "w1", ALL, more=["--capacity", "1GiB" if control else "128MiB"])
    sites.settle("west")
    sites.run("site", "pair", "east", "west")
    for number in range(8):
        sites.load("east", f"small{number}", {"vm": os.urandom(8192)})
    for number in range(4):
        sites.load("east", f"large{number}", {"vm": os.urandom(42 << 20)})
    # A running flock is slower to be offered.
    for flock in "small0", "small1", "small2", "large0":
        sites.run("launch", f"east:{flock}", "--disks-only")
    sites.run("project", "set", "west", "default", "--cpus", 8 if control else 4)
    by_quota = compare("small*")
    sites.run("project", "set", "west", "default", "--cpus", 100)
    by_room = compare("large*")
    is_right = all(a == b and bool(a) != control for a, b in (by_quota, by_room))
    return is_right, f"named and failed, for a quota: {by_quota}; for room: {by_room}"


main(trial)
