"""A failover's dry run names the flocks that the failover then fails for a silent third site.

In the control north answers."""

from chained_sites import mesh
from failed_over import FAILOVER, copied, run_plan
from partitioned_sites import jobs_end
from sites_by_hand import Sites, main
from verdict import need


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    mesh(sites, "east", "west", "north")
    copied(sites, "shop")
    jobs_end(sites, "east")
    if not control:
        sites.stop("north1")
        need(lambda: "north" in str(sites.status("west")["problems"]), 60, "west to miss north")
    sites.stop("east1")
    is_ready, _ = sites.attempt("site", "failover", "east", "west", "--dry-run")
    report = run_plan(sites, *FAILOVER)
    saw = f"the dry run passed: {is_ready}; the failover is {report['state']}: {report['error']}"
    return is_ready == (report["state"] == "done"), saw


main(trial)
