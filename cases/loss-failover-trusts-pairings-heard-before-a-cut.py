# Expected to fail: see the README's known issues.
"""A failover of east does not take a flock from a silent north, which east was paired with while west was cut off.

In the control they are paired before the cut."""

import time

from chained_sites import chain
from failed_over import FAILOVER, copied, run_plan
from partitioned_sites import PartitionedSites, get, jobs_end, main, put
from verdict import until

WORK = "written at north"


def trial(sites: PartitionedSites, control: bool) -> tuple[bool, str]:
    chain(sites, "east", "west", "north")
    copied(sites, "shop")
    jobs_end(sites, "east")
    if control:
        sites.run("site", "pair", "east", "north")
    time.sleep(3)  # West has asked east for its pairings by now.
    sites.cut(["west1"], ["east1", "north1"])
    time.sleep(15)  # The connections that were open have ended by now.
    sites.run("site", "pair", "east", "north")
    sites.run("site", "evacuate", "east", "north")
    put(sites, "north:shop", WORK)
    sites.stop("east1")
    report = run_plan(sites, *FAILOVER)
    sites.heal()
    if not until(lambda: sites.run("show", "north:shop")["state"] == "copy", 20):
        return True, f"the failover is {report['state']}, and north has kept the flock"
    notes = [it.get("note") for it in report["flocks"]]
    return False, (
        f"the failover is {report['state']} with notes {notes}; north is fenced, "
        f"and the flock has its last write: {get(sites, 'west:shop') == WORK}"
    )


main(trial)
