"""A failover of east leaves a flock alone if north, which answers, took it from east and has passed it on.

In the control north keeps its copy."""

from chained_sites import mesh, pass_on
from failed_over import FAILOVER, copied, run_plan, served
from partitioned_sites import ALL, get, jobs_end, put
from sites_by_hand import Sites, main


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    mesh(sites, "east", "west", "north")
    sites.site("south", {"south1": ALL})
    sites.run("site", "pair", "north", "south")
    copied(sites, "shop")
    jobs_end(sites, "east")
    sites.stop("west1")  # So it cannot hear of the move.
    pass_on(sites, "east", "north", "south")
    jobs_end(sites, "north")
    if not control:
        sites.run("rm", "north:shop", "--yes")
    sites.stop("east1")
    sites.start("west1")
    sites.settle("west")
    report = run_plan(sites, *FAILOVER)
    if not served(sites, "west:shop"):
        return True, "west has left the flock alone"
    for site in "west", "south":
        put(sites, f"{site}:shop", f"flushed at {site}")
    texts = [get(sites, f"{site}:shop") for site in ("west", "south")]
    return False, f"the failover is {report['state']}, and two sites confirm writes: {texts}"


main(trial)
