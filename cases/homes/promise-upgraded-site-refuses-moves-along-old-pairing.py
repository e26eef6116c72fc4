"""Two upgraded sites that have long been paired move flocks, though a third is down or not yet upgraded.

Only a new pairing waits for the destination's other partners. West was once restored under 0.8.0,
and north has a copy of the flock. In the control west was never restored."""

import os

from failed_over import run_plan
from partitioned_sites import ALL, jobs_end
from sites_by_hand import Sites
from stored_sites import Facts, main
from verdict import CONTROL, need


def before(s: Sites) -> None:
    s.found_pair()
    s.site("north", {"n1": ALL})
    for site in "east", "west":
        s.run("site", "pair", site, "north")
    if not CONTROL:
        s.run("site", "backup", "west", "backup.json")
        s.restart_restored("w1", s.home / "backup.json")
        jobs_end(s, "west")
        s.run("gc", "west")
    s.load("east", "shop", {"vm": os.urandom(1 << 20)})
    s.run("launch", "east:shop", "--disks-only")
    for site in "north", "west":
        s.run("copy", "east:shop", site)
    jobs_end(s, "east")


def after(s: Sites, _: Facts) -> tuple[bool, str]:
    for node in "e1", "w1":
        s.start(node)
    need(lambda: s.status("east") and s.status("west"), 60, "the sites to start")
    s.run("site", "resume", "east", "--force")  # North is off, and has failed nothing over.
    need(lambda: s.run("show", "east:shop")["vms"][0]["state"] == "serving", 60, "the disk")
    report = run_plan(s, "site", "evacuate", "east", "west")
    errors = [it["error"] for it in report["flocks"]]
    return report["state"] == "done", f"the evacuation is {report['state']}: {errors}"


main(before, after)
