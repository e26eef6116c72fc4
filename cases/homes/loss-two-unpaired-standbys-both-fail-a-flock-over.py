"""If two sites fail a flock over at once, only one promotes it, also if each is paired only with the lost site.

In the control the two are paired with each other too."""

import time
from concurrent.futures import ThreadPoolExecutor

from chained_sites import chain, mesh
from failed_over import copied, run_plan, served
from sites_by_hand import Sites, main

RIVALS = "north", "west"


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    def fail_over(site: str) -> tuple[str, str | None]:
        (item,) = run_plan(sites, "site", "failover", "east", site, "--force")["flocks"]
        return item["state"], item.get("note")

    (mesh if control else chain)(sites, "north", "east", "west")
    copied(sites, "shop")
    sites.run("copy", "east:shop", "north")
    time.sleep(3)  # Each has heard of east's pairings by now.
    sites.stop("east1")
    with ThreadPoolExecutor() as pool:
        ends = list(pool.map(fail_over, RIVALS))
    if not any(served(sites, f"{site}:shop") for site in RIVALS):
        sites.run("site", "unpair", "west", "north", "--force")
        ends.append(fail_over("west"))
    homes = [site for site in RIVALS if served(sites, f"{site}:shop")]
    return len(homes) == 1, f"the failovers did {ends}, and the flock runs at {homes}"


main(trial)
