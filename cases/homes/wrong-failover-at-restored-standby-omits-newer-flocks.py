"""A failover accounts for every flock, or says that its list of the lost site's flocks may be out of date.

East is lost, and west has to be restored from a backup that is older than the flock `mail`. In the control the backup is newer."""

from failed_over import FAILOVER, copied, run_plan, served
from sites_by_hand import Sites, main
from verdict import need


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.found_pair()
    copied(s, "shop")
    need(lambda: s.run(*FAILOVER[:-1], "--dry-run"), 60, "west to have east's list")
    s.run("site", "backup", "west", "backup.json")
    copied(s, "mail")
    need(lambda: s.run(*FAILOVER[:-1], "--dry-run"), 60, "west to have east's new list")
    if control:
        s.run("site", "backup", "west", "backup.json")
    s.stop("e1", "w1")
    s.restore("w1", s.home / "backup.json")
    s.start("w1")
    need(lambda: s.run("ls", "west"), 60, "west")

    is_ready, _ = s.attempt(*FAILOVER[:-1], "--dry-run")
    report = run_plan(s, *FAILOVER)
    need(lambda: served(s, "west:shop") or report["state"] != "done", 60, "shop to run")
    is_right = report["state"] != "done" or report["plan"].get("unlisted") or "mail" in str(report)
    return bool(is_right), f"dry run ready: {is_ready}; {report['state']}: {report['plan']}"


main(trial)
