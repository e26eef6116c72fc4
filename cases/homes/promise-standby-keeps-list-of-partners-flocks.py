"""A standby names the flocks that its lost partner had last, though nobody asked it before and it was restored.

The list follows imports, deletions and launches. In the control the standby is not restored."""

import os
import time

from failed_over import FAILOVER, run_plan
from sites_by_hand import Sites, main


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    sites.found_pair()
    sites.load("east", "gone", {"vm": os.urandom(1 << 20)})
    time.sleep(2)
    sites.run("site", "backup", "west", "backup.json")
    sites.run("rm", "east:gone", "--yes")
    for flock in "idle", "busy":
        sites.load("east", flock, {"vm": os.urandom(1 << 20)})
    sites.run("launch", "east:busy", "--disks-only")
    if not control:
        sites.restart_restored("w1", sites.home / "backup.json")
    # Any command that could show the list would ask for it too.
    time.sleep(20)
    sites.stop("e1")
    errors = {it["flock"]: it["error"] for it in run_plan(sites, *FAILOVER)["flocks"]}
    is_right = errors.keys() == {"idle", "busy"}
    return is_right and "runs" in errors["busy"] and "stopped" in errors["idle"], str(errors)


main(trial)
