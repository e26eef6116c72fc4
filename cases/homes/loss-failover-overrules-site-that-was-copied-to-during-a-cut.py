"""A failover of east gives up only east, and not a silent north that got a copy along a new pairing and promoted it.

North may refuse the copy or the promotion instead. In the control east and north are paired before west is cut off."""

import time

from chained_sites import chain
from failed_over import FAILOVER, copied, run_plan, served
from partitioned_sites import PartitionedSites, get, jobs_end, main, put
from verdict import until

WORK = "written at north"


def trial(sites: PartitionedSites, control: bool) -> tuple[bool, str]:
    chain(sites, "east", "west", "north")
    copied(sites, "shop")
    jobs_end(sites, "east")
    if control:
        sites.run("site", "pair", "east", "north")
    time.sleep(3)  # West has heard of every pairing by now.
    sites.cut(["west1"], ["east1", "north1"])
    time.sleep(15)  # The connections that were open have ended by now.
    sites.run("site", "pair", "east", "north")
    is_taken, said = sites.attempt("copy", "east:shop", "north")
    sites.stop("east1")
    if is_taken:
        is_taken, said = sites.attempt("promote", "north:shop", "--force")
    if not is_taken:
        return not control and "west" in str(said), f"north refused: {said}"
    sites.run("launch", "north:shop", "--disks-only")
    put(sites, "north:shop", WORK)
    report = run_plan(sites, *FAILOVER)
    if not served(sites, "west:shop"):
        return True, f"the failover is {report['state']}, and north has kept the flock"
    sites.heal()
    is_fenced = until(lambda: sites.run("show", "north:shop")["state"] == "copy", 30)
    return False, (
        f"the failover is {report['state']}, and both sites ran the flock; north is fenced: {is_fenced}, "
        f"and the flock has its last write: {not is_fenced or get(sites, 'west:shop') == WORK}"
    )


main(trial)
