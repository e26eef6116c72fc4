# Expected to fail: see the README's known issues.
"""A plan's dry run is not ready if its copies together pass the destination's quota."""

from failed_over import run_plan
from sites_by_hand import main


def trial(sites, control):  # The control's quota has room for both.
    sites.found_pair()
    plan = 'from = "east"\nto = "west"\n'
    for flock in "shop", "mail":
        sites.load("east", flock, {"vm": b"x" * (1 << 20)})
        plan += f'[[copy]]\nflock = "{flock}"\n'
    (sites.home / "night.toml").write_text(plan)
    sites.run("project", "set", "west", "default", "--snapshots", 1 + control)
    is_ready, _ = sites.attempt("plan", "run", "night.toml", "--dry-run")
    state = run_plan(sites, "plan", "run", "night.toml")["state"]
    return is_ready == (state == "done"), f"the dry run passed: {is_ready}; the plan is {state}"


main(trial)
