"""A silent site holds a failover up even if the lost one was never paired with it, and the printed command ends that.

In the control north answers."""

from failed_over import FAILOVER, copied, run_plan, served
from sites_by_hand import Sites, main

WAY_OUT = "site unpair west north --force"


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    sites.found_pair()
    sites.site("north", {"n1": "catalog,link,storage,host"})
    sites.run("site", "pair", "west", "north")
    copied(sites, "shop")
    sites.stop("e1", *["n1"] * (not control))
    if not control:
        (row,) = run_plan(sites, *FAILOVER)["flocks"]
        if WAY_OUT not in str(row["error"]) or sites.run("show", "west:shop")["state"] != "copy":
            return False, f"with north silent, the failover did: {row}"
        sites.run(*WAY_OUT.split())
    report = run_plan(sites, *FAILOVER)
    is_up = report["state"] == "done" and bool(served(sites, "west:shop"))
    return is_up, f"the failover did: {report['flocks']}"


main(trial)
