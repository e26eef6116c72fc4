# Expected to fail: see the README's known issues.
"""A plan that is run again does not begin a step, or end as done, while the flock that it comes after has moved and never started."""

from failed_over import run_plan
from partitioned_sites import ALL
from sites_by_hand import main
from verdict import need


def trial(sites, control):  # In the control an operator launches it in between.
    hooks = {
        "start": "[ ! -e broken ] && touch $2.on",
        "stop": "rm -f $2.on",
        "status": "[ -e $2.on ] && echo on || echo off",
    }
    options = []
    for kind, line in hooks.items():
        (sites.home / kind).write_text(f"#!/bin/sh\ncd {sites.home}\n{line}\n")
        (sites.home / kind).chmod(0o755)
        options += [f"--{kind}-hook", sites.home / kind]
    sites.site("east", {"e1": ALL})
    sites.found("west", "w1", ALL, more=options)
    sites.settle("west")
    sites.run("site", "pair", "east", "west")
    for flock in "db", "web":
        sites.load("east", flock, {flock: b"x" * (1 << 20)})
        sites.run("launch", f"east:{flock}", "--disks-only")
    (sites.home / "night.toml").write_text(
        'from = "east"\nto = "west"\n[[move]]\nflock = "db"\n[[move]]\nflock = "web"\nafter = ["db"]\n'
    )
    (sites.home / "broken").touch()
    need(
        lambda: run_plan(sites, "plan", "run", "night.toml")["state"] == "failed", 0, "the failure"
    )
    (sites.home / "broken").unlink()
    if control:
        sites.run("launch", "west:db", "--disks-only")
    state = run_plan(sites, "plan", "run", "night.toml")["state"]
    running = sorted(file.stem for file in sites.home.glob("*.on"))
    is_right = "db" in running or (state != "done" and not running)
    return is_right, f"the second run is {state}, and west runs {running}"


main(trial)
