"""Without `--even-if-up`, a failover does not take a site for down that runs well, and has yet to be upgraded.

Once that site is really down, the failover goes through. In the control both are upgraded."""

from cluster import binary
from failed_over import FAILOVER, copied, run_plan, served
from last_release import last_release
from partitioned_sites import jobs_end
from sites_by_hand import Sites, main
from verdict import need


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.found_pair()
    copied(s, "shop")
    jobs_end(s, "east")
    upgraded = ["w1", *["e1"] * control]
    s.stop(*upgraded)
    s.program = binary()
    for node in upgraded:
        s.start(node)
    need(lambda: s.status("west") and (not control or s.settle("east")), 60, "the sites to start")
    _, said = s.attempt(*FAILOVER)
    if served(s, "west:shop"):
        return False, "east is well, and west runs its flock too"
    s.stop("e1")
    report = run_plan(s, *FAILOVER)
    return bool(served(s, "west:shop")), f"it said: {said}; with east down it is {report['state']}"


main(trial, last_release())
