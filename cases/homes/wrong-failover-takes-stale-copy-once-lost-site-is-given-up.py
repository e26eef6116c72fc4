"""A failover skips a flock that has another standby (docs/plans.md), also after `site unpair --force` of the lost site.

West has an old copy of east:shop, and north is its standby. East is lost, and west gives it up, as `status` advises.
In the control west does not give it up."""

from chained_sites import mesh
from failed_over import FAILOVER, copied, run_plan, served
from partitioned_sites import get, jobs_end, put
from sites_by_hand import Sites, main
from verdict import need

NEWER = "saved at north"


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def protection(site: str) -> dict:
        return s.run("show", f"{site}:shop")["protection"] or {}

    mesh(s, "east", "west", "north")
    copied(s, "shop")
    jobs_end(s, "east")
    put(s, "east:shop", NEWER)
    s.run("protect", "east:shop", "north", "--every", "5m")
    need(lambda: protection("north").get("snapshot"), 60, "north's copy", 0.3)
    dry_run = ("site", "failover", "east", "west", "--dry-run")
    need(lambda: "standby is site north" in str(s.run(*dry_run)), 60, "west to hear of it", 0.3)
    s.stop("east1")
    if not control:
        s.run("site", "unpair", "west", "east", "--force")
    states = [
        run_plan(s, *FAILOVER)["state"],
        run_plan(s, "site", "failover", "east", "north", "--force")["state"],
    ]
    has = {it: get(s, f"{it}:shop") == NEWER for it in ("west", "north") if served(s, f"{it}:shop")}
    return list(has.values()) == [
        True
    ], f"the failovers are {states}; runs with the saved write: {has}"


main(trial)
