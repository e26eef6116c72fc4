"""Of two sites that fail a lost one over at once, only one promotes each flock that has no schedule.

In the control the second begins when the first has ended."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from chained_sites import mesh
from failed_over import copied, run_plan
from sites_by_hand import Sites, main

FLOCKS = [f"f{number}" for number in range(8)]


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    def promoted_at(site: str) -> list[str]:
        report = run_plan(sites, "site", "failover", "east", site, "--force", "--even-if-up")
        return [it["flock"] for it in report["flocks"] if it.get("snapshot")]

    mesh(sites, "east", "west", "north", "south")
    for flock in FLOCKS:
        copied(sites, flock)
        sites.run("copy", f"east:{flock}", "north")
    sites.stop("east1")
    with ThreadPoolExecutor(1 if control else 2) as pool:
        # Both wait for south, and so have asked each other before either promotes.
        sites.signal("south1", signal.SIGSTOP)
        failovers = pool.map(promoted_at, ["west", "north"])
        time.sleep(2)
        sites.signal("south1", signal.SIGCONT)
        west, north = failovers
    return sorted(west + north) == FLOCKS, f"west has promoted {west}, and north {north}"


main(trial)
