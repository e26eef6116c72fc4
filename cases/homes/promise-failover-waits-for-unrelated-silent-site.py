"""A failover's flocks do not wait, batch after batch, for a third site that has lost its catalog.

They are all refused soon, and all taken soon once that site has been given up. In the control north answers."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from failed_over import FAILOVER, run_plan
from partitioned_sites import ALL
from sites_by_hand import Sites, main

WAY_OUT = "site unpair west north --force"


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    def make(number: int) -> None:
        sites.load("east", f"f{number}", {"vm": os.urandom(8192)})
        sites.run("copy", f"east:f{number}", "west")

    def fail_over() -> tuple[list[dict], float]:
        began = time.monotonic()
        return run_plan(sites, *FAILOVER, "--even-if-up")["flocks"], time.monotonic() - began

    sites.found_pair()
    sites.site("north", {"n1": ALL, "n2": "link"})
    sites.run("site", "pair", "west", "north")
    with ThreadPoolExecutor(24) as pool:
        list(pool.map(make, range(400)))
    sites.stop("e1", *["n1"] * (not control))
    time.sleep(15)
    if not control:
        rows, seconds = fail_over()
        refused = sum(WAY_OUT in str(row["error"]) for row in rows)
        if seconds >= 24 or refused != 400:
            return False, f"{refused} of 400 flocks were refused after {seconds:.0f} s"
        sites.run(*WAY_OUT.split())
    rows, seconds = fail_over()
    taken = sum(row["state"] == "done" for row in rows)
    return seconds < 24 and taken == 400, f"{taken} of 400 flocks were taken after {seconds:.0f} s"


main(trial)
