"""A silent site that was never paired with the lost one does not keep a failover from its flocks.

In the control north answers."""

import time

from failed_over import FAILOVER, copied, run_plan, served
from sites_by_hand import Sites, main


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    sites.found_pair()
    sites.site("north", {"n1": "catalog,link,storage,host"})
    sites.run("site", "pair", "west", "north")
    copied(sites, "shop")
    time.sleep(3)  # West has asked east for its pairings by now.
    sites.stop("e1", *["n1"] * (not control))
    report = run_plan(sites, *FAILOVER)
    is_up = report["state"] == "done" and bool(served(sites, "west:shop"))
    return is_up, f"the failover did: {report['flocks']}"


main(trial)
