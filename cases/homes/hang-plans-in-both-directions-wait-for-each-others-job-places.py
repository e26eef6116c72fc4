"""Two plans that copy a project's flocks in opposite directions both end, under a quota of jobs.

Each site allows the project two jobs, and has a night's list of six copies to the other. Both lists begin
at the same time, and nothing fails. In the control the second begins when the first has ended."""

import time
from datetime import UTC, datetime, timedelta

from cluster import cluster, noise
from verdict import CONTROL, conclude

FLOCKS, JOBS = 6, 2
STANDSTILL_S = 120
PROJECT = "--project", "acme"


def check() -> tuple[bool, str]:
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--rtt", "80ms") as c:
        for site, other in ("east", "west"), ("west", "east"):
            lines = [f'from = "{site}"', f'to = "{other}"']
            for name in (f"{site}{number}" for number in range(FLOCKS)):
                file = c.flock_file(site, name, {"v": {"a": noise(c.scratch / "a.raw", 1)}})
                c.run("import", file, site, *PROJECT)
                lines += ["[[copy]]", f'flock = "acme/{name}"']
            (c.scratch / f"{site}.toml").write_text("\n".join(lines) + "\n")
            c.run("project", "set", site, "acme", "--jobs", JOBS)

        at = (datetime.now(UTC) + timedelta(seconds=15)).strftime("%Y-%m-%dT%H:%M:%SZ")
        when = [] if CONTROL else ["--at", at, "--detach"]
        plans = [
            c.run("plan", "run", c.scratch / f"{site}.toml", *when)["job"]
            for site in ("east", "west")
        ]
        done, since = 0, time.monotonic()
        while time.monotonic() - since < STANDSTILL_S:
            shown = [c.run("job", "show", plan) for plan in plans]
            flocks = [flock for plan in shown for flock in plan["flocks"]]
            if (now := sum(flock["state"] == "done" for flock in flocks)) > done:
                done, since = now, time.monotonic()
            if all(plan["ended"] for plan in shown):
                return done == len(flocks), f"both plans ended, with {done} flocks copied"
            time.sleep(1)
        causes = {flock["error"] for flock in flocks} - {None}
        return False, f"{done} of {len(flocks)} copied, and no more in {STANDSTILL_S} s: {causes}"


conclude(check)
