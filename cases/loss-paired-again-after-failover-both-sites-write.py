# Expected to fail: see the README's known issues.
"""A site that was failed over and given up is fenced, or at least reported, once it returns and is paired again."""

import time

from failed_over import FAILOVER, copied
from partitioned_sites import get, jobs_end, put
from sites_by_hand import main
from verdict import until


def trial(sites, control):  # The control does not give east up.
    sites.found_pair()
    copied(sites, "shop")
    time.sleep(2)  # The copy's last letters have been answered by now.
    sites.stop("e1")
    sites.run(*FAILOVER, "--even-if-up")
    if not control:
        sites.run("site", "unpair", "west", "east", "--force")
        jobs_end(sites, "west")
    time.sleep(5)
    sites.start("e1")
    sites.settle("east")
    sites.run("site", "pair", "east", "west")
    if until(lambda: sites.run("show", "east:shop")["state"] == "copy", 30, 0.5):
        return True, "east is fenced"
    states = [sites.status(site)["state"] for site in ("east", "west")]
    for site in "east", "west":
        put(sites, f"{site}:shop", f"flushed at {site}")
    texts = [get(sites, f"{site}:shop") for site in ("east", "west")]
    return states != ["ok", "ok"], f"the sites are {states}, and both confirm writes: {texts}"


main(trial)
