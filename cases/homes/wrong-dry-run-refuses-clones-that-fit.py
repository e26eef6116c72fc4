"""An evacuation and its dry run both pass for clones that fit their destination only because they share their data.

In the control they would fit anyway."""

import os

from dry_runs import dry_run
from failed_over import run_plan
from partitioned_sites import ALL
from sites_by_hand import Sites, main

EVACUATE = ("site", "evacuate", "east", "west")


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    sites.site("east", {"e1": ALL})
    sites.found("west", "w1", ALL, more=["--capacity", "1GiB" if control else "128MiB"])
    sites.settle("west")
    sites.run("site", "pair", "east", "west")
    sites.load("east", "base", {"vm": os.urandom(42 << 20)})
    for number in range(5):
        sites.run("launch", "east:base", "--as", f"clone{number}", "--disks-only")
    problems, state = dry_run(sites, *EVACUATE)["problems"], run_plan(sites, *EVACUATE)["state"]
    return not problems and state == "done", f"the dry run found {problems}; the plan is {state}"


main(trial)
