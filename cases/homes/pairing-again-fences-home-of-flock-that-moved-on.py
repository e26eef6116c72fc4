"""A failed-over site is fenced when it is paired again, also if its flock has since left the site that promoted it.

In the control west keeps its copy."""

from failed_over import FAILOVER, copied, served
from partitioned_sites import jobs_end
from sites_by_hand import Sites, main
from verdict import until


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    sites.found_pair()
    sites.site("north", {"n1": "catalog,link,storage,host"})
    sites.run("site", "pair", "west", "north")
    copied(sites, "shop")
    jobs_end(sites, "east")
    sites.stop("e1")
    sites.run(*FAILOVER)
    sites.run("site", "unpair", "west", "east", "--force")
    sites.run("move", "west:shop", "north", "--disks-only", "--when", "complete")
    jobs_end(sites, "west")
    if not control:
        sites.run("rm", "west:shop", "--yes")
    sites.start("e1")
    sites.settle("east")
    sites.run("site", "pair", "east", "west")
    is_fenced = bool(until(lambda: sites.run("show", "east:shop")["state"] == "copy", 30, 0.5))
    return is_fenced and bool(served(sites, "north:shop")), f"east is fenced: {is_fenced}"


main(trial)
