"""A silent site to which no chain of pairings leads from the lost one holds up no failover, whatever partners it has.

The pairings are east-west, west-north and north-south. East is lost and north is down. In the control there is no south."""

import time

from chained_sites import chain
from failed_over import FAILOVER, copied, run_plan, served
from sites_by_hand import Sites, main


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    chain(sites, "east", "west", "north", *["south"] * (not control))
    copied(sites, "shop")
    time.sleep(5)  # West has heard of every pairing by now.
    sites.stop("east1", "north1")
    report = run_plan(sites, *FAILOVER)
    is_up = report["state"] == "done" and bool(served(sites, "west:shop"))
    return is_up, f"the failover is {report['state']}: {report['flocks'][0].get('error')}"


main(trial)
