"""A failover does not take a site for down that it cannot ask, after a plain `site unpair`.

In the control they stay paired."""

from failed_over import FAILOVER, copied, served
from partitioned_sites import get, jobs_end, put
from sites_by_hand import Sites, main


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    sites.found_pair()
    copied(sites, "shop")
    jobs_end(sites, "east")
    if not control:
        sites.run("site", "unpair", "east", "west")
    _, said = sites.attempt(*FAILOVER)
    if not served(sites, "west:shop"):
        return True, f"west has not taken the flock: {said}"
    for site in "east", "west":
        put(sites, f"{site}:shop", f"flushed at {site}")
    texts = [get(sites, f"{site}:shop") for site in ("east", "west")]
    return False, f"east is {sites.status('east')['state']}, and both sites confirm writes: {texts}"


main(trial)
