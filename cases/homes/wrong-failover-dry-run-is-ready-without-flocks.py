"""A failover and its dry run name every flock of the lost site, and are not ready or done while one has no copy.

`bare` has no schedule, `stale` was copied by hand, and the standby refuses the first copy of `broken`. The
failover is asked once east is dead. In the control there is only `good`."""

import os

from dry_runs import dry_run
from failed_over import FAILOVER, copied, run_plan
from sites_by_hand import Sites, main
from verdict import need

ACME = ("--project", "acme")


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    sites.found_pair()
    copied(sites, "good")
    sites.run("protect", "east:good", "west", "--every", "30s")
    expected = {"good": "done"}
    if not control:
        copied(sites, "stale")
        for flock, project in ("bare", ()), ("scratch", ()), ("broken", ACME):
            sites.load("east", flock, {"vm": os.urandom(2 << 20)}, "one", *project)
        sites.run("protect", "east:scratch", "--off")
        sites.run("project", "set", "west", "acme", "--disk", "1MiB")
        sites.run("protect", "east:broken", "west", "--every", "30s", *ACME)
        need(lambda: sites.status("west")["failing_flocks"], 60, "the first copy to fail")
        expected |= {"stale": "done", "scratch": "skipped", "bare": "failed", "broken": "failed"}

    tried = dry_run(sites, *FAILOVER)
    rows = {it["flock"]: it for it in tried["flocks"]}
    named = {flock for flock, it in rows.items() if it["error"]}
    failing = {flock for flock, state in expected.items() if state == "failed"}
    if tried["ready"] != control or rows.keys() != expected.keys() or named != failing:
        return False, f"the dry run says ready: {tried['ready']}, of {rows}"
    if not control and "age_s" not in rows["stale"]:
        return False, f"the dry run shows no age: {rows['stale']}"

    def outcome() -> str | None:
        entries = sites.run("audit", "west")["entries"]
        return next(it["outcome"] for it in entries if it["path"].endswith("/estimate"))

    if (audited := need(outcome, 30, "the audit log")) != ("ok" if control else "not_ready"):
        return False, f"the audit log has the dry run as {audited}"

    sites.stop("e1")
    report = run_plan(sites, *FAILOVER)
    states = {it["flock"]: it["state"] for it in report["flocks"]}
    is_right = states == expected and (report["state"] == "done") == control
    return is_right, f"the failover is {report['state']}: {states}"


main(trial)
