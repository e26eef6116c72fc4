"""A protected flock that runs nowhere is named by `status`, or by the failback. In the control west is not restored."""

from chained_sites import mesh
from failed_over import copied, run_plan, served
from partitioned_sites import jobs_end
from passed_on_holes import restore
from sites_by_hand import Sites, main
from verdict import need, until

BOTH = "east", "west"


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def is_named() -> bool:
        return any("shop" in str(s.status(it)["problems"]) for it in BOTH)

    mesh(s, *BOTH)
    copied(s, "shop")
    s.run("protect", "east:shop", "west", "--every", "15m")
    need(
        lambda: (s.run("show", "west:shop")["protection"] or {}).get("snapshot"), 60, "a copy", 0.3
    )
    jobs_end(s, "east")
    s.run("site", "backup", "west", "west.json")
    s.run("site", "evacuate", "east", "west")
    jobs_end(s, "west")
    if not control:
        restore(s, "west", "west.json")
        jobs_end(s, "west")
        if until(is_named, 30, 2):
            return True, "status names it"
    report = run_plan(s, "site", "failback", "west", "east")
    runs = [it for it in BOTH if served(s, f"{it}:shop")]
    homes = {it: s.run("show", f"{it}:shop")["home"] for it in BOTH}
    return bool(runs) or report["state"] != "done" or "shop" in str(report), (
        f"the failback is {report['state']}, shop runs at {runs}, the homes that they name are {homes}, "
        f"and their problems {[s.status(it)['problems'] for it in BOTH]}"
    )


main(trial)
