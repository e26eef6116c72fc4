"""A failover of east leaves alone a flock that has moved from there to a third site, which is paired and up."""

from failed_over import FAILOVER, copied, run_plan, served
from sites_by_hand import Sites, main


def trial(sites: Sites, control: bool) -> tuple[bool, str]:  # In the control, north sends a copy.
    sites.found_pair()
    sites.site("north", {"n1": "catalog,link,storage,host"})
    for other in "east", "west":
        sites.run("site", "pair", other, "north")
    copied(sites, "shop")
    sites.run("site", "evacuate", "east", "north")
    if control:
        sites.run("copy", "north:shop", "west")
    sites.stop("e1")
    report = run_plan(sites, *FAILOVER)
    is_left = sites.run("show", "west:shop")["state"] == "copy"
    return is_left and bool(served(sites, "north:shop")), f"the failover did: {report['flocks']}"


main(trial)
