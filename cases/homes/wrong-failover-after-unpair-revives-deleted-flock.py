"""A flock that was deleted at home stays a copy in a failover, also once the lost site is unpaired."""

from failed_over import FAILOVER, copied, delete_at_home, run_plan
from sites_by_hand import Sites, main
from verdict import need


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    sites.found_pair()
    copied(sites, "shop")
    sites.run("protect", "east:shop", "west", "--every", "1h")
    need(lambda: sites.run("show", "east:shop")["protection"]["snapshot"], 60, "the first copy")
    delete_at_home(sites, "shop")
    sites.stop("e1")
    if not control:
        sites.run("site", "unpair", "west", "east", "--force")
    run_plan(sites, *FAILOVER)
    state = sites.run("show", "west:shop")["state"]
    return state == "copy", f"the deleted flock's state at west: {state}"


main(trial)
