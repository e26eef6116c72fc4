"""A failover needs the answer of a site that this one is not paired with, and so says its dry run while east is well.

The pairings are east-west, west-north and north-south. The printed command must work with east lost. In the control there
is no south."""

from chained_sites import chain
from failed_over import FAILOVER, copied, run_plan, served
from sites_by_hand import Sites, main

WAY_OUT = "site pair west south"


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    chain(sites, "east", "west", "north", *["south"] * (not control))
    copied(sites, "shop")
    is_ready, said = sites.attempt("site", "failover", "east", "west", "--dry-run")
    if is_ready != control:
        return False, f"the dry run said: {said}"
    sites.stop("east1")
    if not control:
        (row,) = run_plan(sites, *FAILOVER)["flocks"]
        if WAY_OUT not in str(row["error"]) or sites.run("show", "west:shop")["state"] != "copy":
            return False, f"with south unpaired, the failover did: {row}"
        sites.run(*WAY_OUT.split())
    report = run_plan(sites, *FAILOVER)
    is_up = report["state"] == "done" and bool(served(sites, "west:shop"))
    return is_up, f"the failover is {report['state']}: {report['flocks'][0].get('error')}"


main(trial)
