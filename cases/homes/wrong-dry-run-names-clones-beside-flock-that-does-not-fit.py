"""An evacuation fails just the flocks that its dry run named, also if clones fit only because they share their data.

One more flock fits alone, but not beside them. The control leaves that one out."""

import os

from dry_runs import dry_run
from failed_over import run_plan
from partitioned_sites import ALL
from sites_by_hand import Sites, main

EVACUATE = ("site", "evacuate", "east", "west")


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.site("east", {"e1": ALL})
    s.found("west", "w1", ALL, more=["--capacity", "32MiB"])
    s.settle("west")
    s.run("site", "pair", "east", "west")
    s.load("east", "base", {"vm": os.urandom(12 << 20)})
    for number in range(4):
        s.run("launch", "east:base", "--as", f"clone{number}", "--disks-only")
    if not control:
        s.load("east", "large", {"vm": os.urandom(20 << 20)})
    reports = dry_run(s, *EVACUATE), run_plan(s, *EVACUATE)
    named, failed = ([it["flock"] for it in report["flocks"] if it["error"]] for report in reports)
    return named == failed, f"the dry run named {named}, and {failed} failed"


main(trial)
