"""The page, the metrics and `job ls` have the same jobs and bytes through an evacuation, a partly failed failover and a failback."""

import os
import re

from site_reports import get
from sites_by_hand import Sites, main
from verdict import SetUpFailed, need, until
from web_page import page

UNITS = {"B": 1, "kB": 1e3, "MB": 1e6}


def disagreements(s: Sites, site: str) -> list[str]:
    html, metrics = page(s, site, "jobs"), get(s, site, "/metrics")
    jobs = s.run("job", "ls", site)["jobs"]
    totals = dict(re.findall(r'data-total="([^"]*)"><b[^>]*>([^<]*)', html))
    rows = dict(re.findall(r'<tr data-row="([^"]*)"(.*?)</tr>', html))
    found = [f"no row for a {job['kind']}" for job in jobs if job["job"] not in rows]
    for state in "failed", "stalled":
        count = sum(job["state"] == state for job in jobs)
        if totals.get(state, "0") != str(count) or f"_jobs_{state} {count}\n" not in metrics:
            found.append(f"{count} are {state}, and the page says {totals.get(state)}")
    transfers = [job for job in jobs if job["kind"] in ("copy", "move")]
    for label, field in ("over the link", "link_bytes"), ("arrived", "logical_bytes"):
        number, unit = totals.get(label, "0 B").split()
        true = sum(job[field] for job in transfers)
        if abs(float(number) * UNITS[unit] - true) > true / 100:
            found.append(f"{number} {unit} {label}, for {true} bytes")
    for job in jobs:
        if job["state"] == "failed" and "100%" in rows.get(job["job"], ""):
            found.append(f"a failed {job['kind']} has 100%")
    return found


def trial(s: Sites, control: bool) -> tuple[bool, str]:  # The control has plain moves only.
    seen = {}

    def look(after: str, site: str) -> None:
        if not until(lambda: not disagreements(s, site), 20):
            seen[after] = disagreements(s, site)

    s.found_pair()
    for flock in "ab":
        s.load("east", flock, {"vm": os.urandom(2 << 20)})
        if control:
            s.run("job", "wait", s.run("move", f"east:{flock}", "west", "--keep-stopped")["job"])
    if control:
        look("the moves", "east")
        return not seen, f"disagreements: {seen}"
    s.run("site", "evacuate", "east", "west")
    look("the evacuation", "east")

    s.run("project", "set", "east", "default", "--cpus", 1)
    s.stop("w1")
    s.attempt("site", "failover", "west", "east", "--force")
    failed = s.run("job", "ls", "east", "--state", "failed")["jobs"]
    if [job["error"][:6] for job in failed] != ["1 of 2"]:
        raise SetUpFailed(f"one flock of the failover should have failed: {failed}")
    need(lambda: s.run("job", "ls", "east", "--state", "stalled")["jobs"], 60, "a stalled job")
    look("the failover", "east")

    s.start("w1")
    need(lambda: all(job["ended"] for job in s.run("job", "ls")["jobs"]), 90, "west to be fenced")
    s.run("site", "failback", "east", "west")
    look("the failback", "east")
    return not seen, f"disagreements: {seen}"


main(trial)
