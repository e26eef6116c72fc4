"""A failover accounts for every flock (docs/plans.md): it runs afterwards, or the report names it.

East dies, and west takes shop. West dies, east returns, and the operator fails west over. East knows that it has been
down and holds shop back. In the control east returns before west dies."""

from chained_sites import mesh
from failed_over import FAILOVER, copied, run_plan, served
from partitioned_sites import jobs_end
from sites_by_hand import Sites, main
from verdict import need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    mesh(s, "east", "west")
    copied(s, "shop")
    jobs_end(s, "east")
    s.stop("east1")
    need(lambda: run_plan(s, *FAILOVER)["state"] == "done", 0, "the failover")
    if not control:
        s.stop("west1")
    s.start("east1")
    need(lambda: s.run("ls", "east"), 60, "east")
    if control:
        need(lambda: s.run("show", "east:shop")["state"] == "copy", 60, "the fence", 0.3)
        jobs_end(s, "east")
        s.stop("west1")
    report = run_plan(s, "site", "failover", "west", "east", "--force")
    runs = bool(until(lambda: served(s, "east:shop"), 8, 0.5))
    named = "shop" in str(report)
    return runs or named or report["state"] != "done", (
        f"the failover is {report['state']}, names shop: {named}, shop is served: {runs}, "
        f"`show` calls it {s.run('show', 'east:shop')['state']}"
    )


main(trial)
