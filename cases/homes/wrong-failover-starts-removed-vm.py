"""A failover does not start a VM that was stopped and removed at home after the last copy."""

import time

from failed_over import FAILOVER, copied, run_plan, served
from sites_by_hand import Sites, main


def trial(sites: Sites, control: bool) -> tuple[bool, str]:  # The control only stops it.
    sites.found_pair()
    copied(sites, "shop", ("db", "web"))
    sites.run("stop", "east:shop", "--vm", "web")
    if not control:
        sites.run("vm", "rm", "east:shop", "web", "--yes")
    time.sleep(10)
    sites.stop("e1")
    run_plan(sites, *FAILOVER)
    started = served(sites, "west:shop")
    return started == ["db"], f"the failover started {started}"


main(trial)
