"""An evacuation's dry run passes clones whose shared data keeps their project under its turnover.

The project has stored 80 MiB at west, and may store 104. Five flocks share 10 MiB. In the control west collects twice beforehand."""

import os

from dry_runs import dry_run
from failed_over import run_plan
from partitioned_sites import ALL
from sites_by_hand import Sites, main
from verdict import need

EVACUATE = ("site", "evacuate", "east", "west")


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    sites.site("east", {"e1": ALL})
    sites.found("west", "w1", ALL, more=["--capacity", "200MiB"])
    sites.settle("west")
    sites.run("site", "pair", "east", "west")
    sites.run("project", "set", "west", "default", "--disk", "52MiB")
    sites.run("project", "set", "east", "default", "--jobs", 1)
    for flock in "first", "second":
        sites.load("west", flock, {"vm": os.urandom(40 << 20)})
        sites.run("rm", f"west:{flock}", "--yes")
    for _ in range(2 * control):
        sites.run("gc", "west")
    sites.load("east", "base", {"vm": os.urandom(10 << 20)})
    for number in range(4):
        sites.run("launch", "east:base", "--as", f"clone{number}", "--disks-only")
    problems = dry_run(sites, *EVACUATE)["problems"]
    need(lambda: run_plan(sites, *EVACUATE)["state"] == "done", 0, "the evacuation")
    return not problems, f"one at a time, every flock moved; the dry run had found {problems}"


main(trial)
