# Expected to fail: see the README's known issues.
"""A site that was overruled does not pass its own late snapshots off as a recent copy of the flock's work at its new home."""

import time

from failed_over import FAILOVER, run_plan
from partitioned_sites import get, main, put
from verdict import need

WORK = "written at west"


def trial(sites, control):  # In the control west's first copy arrives before west is lost.
    sites.found_pair()
    sites.load("east", "shop", {"vm": b"x" * (1 << 20)})
    sites.run("launch", "east:shop", "--disks-only")
    sites.run("protect", "east:shop", "--every", "1s")
    sites.run("copy", "east:shop", "west")
    sites.cut_link()
    need(lambda: run_plan(sites, *FAILOVER, "--even-if-up")["state"] == "done", 0, "the failover")
    put(sites, "west:shop", WORK)
    written = time.monotonic()
    time.sleep(12)
    sites.heal()
    need(lambda: sites.run("show", "east:shop")["state"] == "copy", 60, "the fence")
    if control:
        sites.run("copy", "west:shop", "east")

    sites.stop("w1")
    ago = time.monotonic() - written
    listed = sites.run("ls", "east")["flocks"][0].get("copy_age_s")
    (row,) = run_plan(sites, "site", "failover", "west", "east", "--force", "--even-if-up")[
        "flocks"
    ]
    if row["state"] != "done" or get(sites, "east:shop") == WORK:
        return True, f"no work was lost unsaid: {row}"
    ages = [age for age in (listed, row.get("work_lost_s")) if age is not None]
    return all(age >= ago for age in ages), (
        f"a write of {ago:.0f} s ago is lost; copy_age_s was {listed}, and work_lost_s is {row.get('work_lost_s')}"
    )


main(trial)
