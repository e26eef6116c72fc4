"""A failover's flocks do not wait, batch after batch, for a site that cannot have them and has lost its catalog.

In the control north answers."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from failed_over import FAILOVER, run_plan
from partitioned_sites import ALL
from sites_by_hand import Sites, main


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    def make(number: int) -> None:
        sites.load("east", f"f{number}", {"vm": os.urandom(8192)})
        sites.run("copy", f"east:f{number}", "west")

    sites.found_pair()
    sites.site("north", {"n1": ALL, "n2": "link"})
    sites.run("site", "pair", "west", "north")
    with ThreadPoolExecutor(24) as pool:
        list(pool.map(make, range(400)))
    time.sleep(3)  # West has asked east for its pairings by now.
    sites.stop("e1", *["n1"] * (not control))
    time.sleep(15)
    began = time.monotonic()
    report = run_plan(sites, *FAILOVER, "--even-if-up")
    seconds = time.monotonic() - began
    return seconds < 24, f"the failover of 400 flocks was {report['state']} after {seconds:.0f} s"


main(trial)
