"""West is restored while east is lost, to before east had `shop`. West knows that its list of east's flocks is from a
backup. So its dry run must not be ready, and its failover must say that east may have other flocks.

In the control the backup is from after the copy."""

from chained_sites import mesh
from failed_over import FAILOVER, copied, run_plan
from partitioned_sites import main
from verdict import need


def trial(s, control):
    mesh(s, "east", "west")
    need(lambda: s.run("site", "failover", "east", "west", "--dry-run"), 60, "east's empty list")
    s.run("site", "backup", "west", "west.json")
    copied(s, "shop")
    if control:
        s.run("site", "backup", "west", "west.json")
    s.stop("east1")
    s.restart_restored("west1", s.home / "west.json")
    is_ready = s.attempt("site", "failover", "east", "west", "--dry-run")[0]
    report = run_plan(s, *FAILOVER)
    named, is_unlisted = [it["flock"] for it in report["flocks"]], report["plan"].get("unlisted")
    saw = f"ready: {is_ready}; {report['state']}, naming {named}; unlisted: {is_unlisted}"
    return "shop" in named or (bool(is_unlisted) and not is_ready), saw


main(trial)
