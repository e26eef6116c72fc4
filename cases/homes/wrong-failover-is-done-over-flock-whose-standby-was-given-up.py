"""A site that was given up is no standby: the flock is taken, or its row fails.

North, the standby of east:shop, is lost for good, and west gives it up. West has a fresh copy. Then east is lost.
In the control the flock has no schedule."""

from chained_sites import mesh
from failed_over import FAILOVER, copied, run_plan, served
from sites_by_hand import Sites, main
from verdict import need


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def protection(site: str) -> dict:
        return s.run("show", f"{site}:shop")["protection"] or {}

    dry_run = ("site", "failover", "east", "west", "--dry-run")
    mesh(s, "east", "west", "north")
    copied(s, "shop")
    if not control:
        s.run("protect", "east:shop", "north", "--every", "5m")
        need(lambda: protection("north").get("snapshot"), 60, "north's copy", 0.3)
        need(lambda: "standby is site north" in str(s.run(*dry_run)), 60, "west to hear of it", 0.3)
    s.stop("north1")
    s.run("site", "unpair", "west", "north", "--force")
    is_ready, problems = s.attempt(*dry_run)[0], s.status("west")["problems"]
    s.stop("east1")
    report = run_plan(s, *FAILOVER)
    runs, rows = (
        bool(served(s, "west:shop")),
        [(it["state"], it.get("note")) for it in report["flocks"]],
    )
    return runs or report["state"] != "done", (
        f"ready: {is_ready}, problems: {problems}, the failover is {report['state']}: {rows}, shop runs: {runs}"
    )


main(trial)
