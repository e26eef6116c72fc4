# Expected to fail: see the README's known issues.
"""A failover takes a flock whose schedule to a third site has ended, since that site is its standby no more."""

import time

from chained_sites import mesh
from failed_over import FAILOVER, run_plan
from sites_by_hand import main
from verdict import need


def trial(sites, control):  # The control copies the flock to west once more.
    mesh(sites, "east", "west", "north")
    sites.load("east", "shop", {"vm": b"x" * (1 << 20)})
    sites.run("launch", "east:shop", "--disks-only")
    sites.run("protect", "east:shop", "north", "--every", "1h")
    need(lambda: sites.run("show", "east:shop")["protection"]["snapshot"], 60, "the first copy")
    sites.run("copy", "east:shop", "west")
    sites.run("protect", "east:shop", "--off")
    sites.run("rm", "north:shop", "--yes")
    if control:
        sites.run("copy", "east:shop", "west")
    time.sleep(12)
    sites.stop("east1")
    report = run_plan(sites, *FAILOVER, "--even-if-up")
    (row,) = report["flocks"]
    return row[
        "state"
    ] == "done", f"the failover is {report['state']}, and shop is {row['state']}: {row.get('note')}"


main(trial)
