"""An evacuation whose dry run is ready, and whose flocks fit in the quota and the room, moves them all.

The project's earlier copies have brought its turnover at west to just under twice its quota, so the
evacuation's own first move takes it over. In the control west collects twice beforehand."""

import os

from cluster import cluster
from failed_over import run_plan
from two_sites import make, put
from verdict import CONTROL, conclude

FLOCKS = "f0", "f1", "f2", "f3"


def check():
    with cluster("--nodes", 1, "--hosts", 1, "--cache", "64MiB", "--capacity", "160MiB") as c:
        c.run("project", "set", "west", "default", "--disk", "33MiB")
        c.run("project", "set", "east", "default", "--jobs", 1)
        for flock in FLOCKS:
            make(c, flock, 8)
            c.run("launch", f"east:{flock}", "--disks-only")
            for _ in range(2):
                c.run("copy", f"east:{flock}", "west")
                put(c, f"east:{flock}", os.urandom(8 << 20))
        if CONTROL:
            c.run("gc", "west")
            c.run("gc", "west")
        evacuate = "site", "evacuate", "east", "west"
        if not c.works(*evacuate, "--dry-run"):
            return True, "the dry run said that something would fail"
        report = run_plan(c, *evacuate)
        errors = {it["flock"]: it["error"] for it in report["flocks"] if it["state"] != "done"}
        return (
            not errors,
            f"the dry run was ready, and the evacuation is {report['state']}: {errors}",
        )


conclude(check)
