"""An evacuation fails just the flocks that its dry run named, also if clones stay under the turnover by sharing.

The project has stored 90 MiB at west, and may store 104. Five flocks share 8 MiB. A later one has 12 MiB of its
own, which the control leaves out."""

import os

from dry_runs import dry_run
from failed_over import run_plan
from partitioned_sites import ALL
from sites_by_hand import Sites, main

EVACUATE = ("site", "evacuate", "east", "west")


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    sites.site("east", {"e1": ALL})
    sites.found("west", "w1", ALL, more=["--capacity", "200MiB"])
    sites.settle("west")
    sites.run("site", "pair", "east", "west")
    sites.run("project", "set", "west", "default", "--disk", "52MiB")
    sites.run("project", "set", "east", "default", "--jobs", 1)
    for flock in "first", "second":
        sites.load("west", flock, {"vm": os.urandom(45 << 20)})
        sites.run("rm", f"west:{flock}", "--yes")
    sites.load("east", "base", {"vm": os.urandom(8 << 20)})
    for number in range(4):
        sites.run("launch", "east:base", "--as", f"clone{number}", "--disks-only")
    if not control:
        sites.load("east", "large", {"vm": os.urandom(12 << 20)})
        sites.run("protect", "east:large", "--off", "--priority", "low")
    reports = dry_run(sites, *EVACUATE), run_plan(sites, *EVACUATE)
    named, failed = ([it["flock"] for it in report["flocks"] if it["error"]] for report in reports)
    return named == failed, f"the dry run named {named}, and {failed} failed"


main(trial)
