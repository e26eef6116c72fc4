"""The audit log shows no successful `promote` of a flock that a failover skipped from its start.

In the control the flock was not deleted at its home, and is promoted."""

from failed_over import FAILOVER, copied, delete_at_home, run_plan
from sites_by_hand import Sites, main


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    sites.found_pair()
    copied(sites, "shop")
    if not control:
        delete_at_home(sites, "shop")
    sites.stop("e1")
    (item,) = run_plan(sites, *FAILOVER)["flocks"]
    entries = sites.run("audit", "west", "shop", "promote")["entries"]
    deeds = [it["details"] for it in entries if it["outcome"] == "ok"]
    return bool(deeds) == (
        item["state"] == "done"
    ), f"shop was {item['state']}, and these are ok: {deeds}"


main(trial)
