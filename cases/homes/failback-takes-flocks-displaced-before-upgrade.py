"""A failback returns the flocks that the last release evacuated or failed over, and leaves one that it moved.

In the control the sites are upgraded first."""

from cluster import binary
from failed_over import FAILOVER, copied, run_plan, served
from last_release import last_release
from partitioned_sites import jobs_end
from sites_by_hand import Sites, main

FLOCKS = "evacuated", "failed", "moved"


def upgrade(sites: Sites) -> None:
    sites.stop("e1", "w1")
    sites.program = binary()
    sites.start("e1")
    sites.start("w1")
    sites.settle("east")
    sites.settle("west")


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    sites.found_pair()
    if control:
        upgrade(sites)
    for flock in FLOCKS:
        copied(sites, flock)
    sites.run("site", "evacuate", "east", "west", "--match", "evacuated")
    sites.run(*FAILOVER, "--even-if-up", "--match", "failed")
    sites.run("move", "east:moved", "west")
    jobs_end(sites, "west")
    jobs_end(sites, "east")
    upgrade(sites)
    state = run_plan(sites, "site", "failback", "west", "east")["state"]
    back = [flock for flock in FLOCKS if served(sites, f"east:{flock}")]
    return (state, back) == ("done", ["evacuated", "failed"]), f"it is {state}; east runs {back}"


main(trial, last_release())
