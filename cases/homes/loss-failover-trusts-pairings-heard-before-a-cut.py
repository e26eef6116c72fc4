"""A failover of east does not take a flock from a silent north, which east was paired with while west was cut off.

West cannot tell that from an unrelated north that is down, so north may refuse the flock until west has heard. It
must then run on at east, and move once the cut has healed. In the control they are paired before the cut."""

import time

from chained_sites import chain
from failed_over import FAILOVER, copied, run_plan, served
from partitioned_sites import PartitionedSites, get, jobs_end, main, put
from verdict import until

EVACUATE = ("site", "evacuate", "east", "north")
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
    is_ready, _ = sites.attempt(*EVACUATE, "--dry-run")
    (first,) = run_plan(sites, *EVACUATE)["flocks"]
    if first["state"] != "done":
        has_step = "site unpair north west --force" in first["error"]
        if control or is_ready or not has_step or not served(sites, "east:shop"):
            return False, f"the dry run passed: {is_ready}; the evacuation did: {first}"
        sites.heal()
        sites.settle("north")
        sites.cut(["west1"], ["east1"])
        sites.run(*EVACUATE)
        sites.cut(["west1"], ["north1"])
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
