# Expected to fail: see the README's known issues.
"""A failover's report counts each flock's outage from the command, and so with the wait for the lost site's answer."""

import time

from failed_over import FAILOVER, copied
from sites_by_hand import main


def trial(sites, control):  # The control does not wait for east.
    sites.found_pair()
    copied(sites, "shop")
    sites.stop("e1")
    began = time.monotonic()
    (row,) = sites.run(*FAILOVER, *["--even-if-up"] * control)["flocks"]
    took = time.monotonic() - began
    return took - row[
        "downtime_s"
    ] < 5, f"the command took {took:.1f} s, and downtime_s is {row['downtime_s']:.1f}"


main(trial)
