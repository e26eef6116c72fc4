"""A plan's dry run names every flock that then fails for lack of room.

Two urgent flocks share most of their data, and a third has a low priority. In the control all have one priority."""

import os

from dry_runs import dry_run
from failed_over import run_plan
from partitioned_sites import ALL
from sites_by_hand import Sites, main


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.site("east", {"e1": ALL})
    s.found("west", "w1", ALL, more=["--capacity", "512MiB"])
    s.settle("west")
    s.run("site", "pair", "east", "west")
    common = os.urandom(200 << 20)
    s.load("east", "a", {"vm": common})
    s.load("east", "b", {"vm": common + os.urandom(120 << 20)})
    s.load("east", "c", {"vm": os.urandom(170 << 20)})
    text = 'from = "east"\nto = "west"\n'
    for flock in "abc":
        priority = "low" if flock == "c" and not control else "high"
        text += f'[[copy]]\nflock = "{flock}"\npriority = "{priority}"\n'
    (s.home / "plan.toml").write_text(text)
    tried = dry_run(s, "plan", "run", "plan.toml")
    named = {it["flock"] for it in tried["flocks"] if it["error"]}
    rows = run_plan(s, "plan", "run", "plan.toml")["flocks"]
    failed = {it["flock"] for it in rows if it["state"] != "done"}
    return failed <= named, f"the dry run named {sorted(named)}, and {sorted(failed)} failed"


main(trial)
