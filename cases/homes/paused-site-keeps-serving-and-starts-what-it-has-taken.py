"""An outage puts no flock in doubt that was being served through it, or that the site has taken since.

East is lost, and west is then paused for longer than a failover waits. West must go on serving its own flock, and fail
east over, with no `site resume`. In the control west is not paused."""

import signal
import time

from chained_sites import mesh
from failed_over import FAILOVER, copied, run_plan, served
from partitioned_sites import get, jobs_end, put
from sites_by_hand import Sites, main
from verdict import need


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    mesh(s, "east", "west", "north")
    copied(s, "shop")
    s.load("west", "own", {"vm": bytes(1 << 20)})
    s.run("launch", "west:own", "--disks-only")
    s.run("copy", "west:own", "east")
    for site in "east", "west":
        jobs_end(s, site)
    s.stop("east1")
    if not control:
        s.signal("west1", signal.SIGSTOP)
        time.sleep(10)
        s.signal("west1", signal.SIGCONT)
    need(lambda: s.status("west"), 60, "west")
    put(s, "west:own", "after the pause")
    report = run_plan(s, *FAILOVER)
    if report["state"] != "done":
        return False, f"the failover did: {report['flocks']}"
    s.run("copy", "west:shop", "north")
    s.run("stop", "west:shop")
    is_launched, said = s.attempt("launch", "west:shop", "--disks-only")
    is_right = is_launched and bool(served(s, "west:shop"))
    return is_right and get(s, "west:own") == "after the pause", f"the second launch said: {said}"


main(trial)
