"""A standby that returns from an outage takes no flock from a healthy north, which gave it up meanwhile.

That `site unpair --force` is what a refused evacuation advises. In the control, east and north are paired before the outage."""

import time

from chained_sites import chain
from failed_over import FAILOVER, copied, run_plan, served
from sites_by_hand import Sites, main
from verdict import need


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    chain(sites, "east", "west", "north")
    copied(sites, "shop")
    if control:
        sites.run("site", "pair", "east", "north")
    time.sleep(3)  # West has heard of every pairing by now.
    sites.stop("west1")
    sites.run("site", "pair", "east", "north")
    sites.run("site", "unpair", "north", "west", "--force")
    sites.run("site", "evacuate", "east", "north")
    sites.stop("east1")
    sites.start("west1")
    need(lambda: sites.status("west"), 60, "west to return")
    (item,) = run_plan(sites, *FAILOVER)["flocks"]
    homes = [site for site in ("north", "west") if served(sites, f"{site}:shop")]
    return homes == ["north"], f"the failover is {item['state']}, and the flock runs at {homes}"


main(trial)
