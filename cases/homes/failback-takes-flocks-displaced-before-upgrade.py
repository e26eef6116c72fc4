"""A failback returns the flocks that 0.8.0 evacuated or failed over, and leaves one that it moved.

In the control the sites are upgraded first."""

from failed_over import FAILOVER, copied, run_plan, served
from partitioned_sites import jobs_end
from sites_by_hand import Sites
from stored_sites import Facts, main

FLOCKS = "evacuated", "failed", "moved"


def before(sites: Sites) -> None:
    sites.found_pair()
    for flock in FLOCKS:
        copied(sites, flock)
    sites.run("site", "evacuate", "east", "west", "--match", "evacuated")
    sites.run(*FAILOVER, "--even-if-up", "--match", "failed")
    sites.run("move", "east:moved", "west")
    jobs_end(sites, "west")
    jobs_end(sites, "east")


def after(sites: Sites, _: Facts) -> tuple[bool, str]:
    sites.start("e1")
    sites.start("w1")
    sites.settle("east")
    sites.settle("west")
    state = run_plan(sites, "site", "failback", "west", "east")["state"]
    back = [flock for flock in FLOCKS if served(sites, f"east:{flock}")]
    return (state, back) == ("done", ["evacuated", "failed"]), f"it is {state}; east runs {back}"


main(before, after)
