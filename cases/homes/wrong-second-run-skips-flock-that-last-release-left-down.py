"""A plan that is run again after the upgrade is not done while a flock that the last release moved has never started.

It is done once an operator has launched that flock. In the control that happens before the second run."""

from failed_over import run_plan, served
from last_release import last_release
from partitioned_sites import ALL
from sites_by_hand import Sites, main
from upgraded_sites import upgrade
from verdict import need


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def run() -> str:
        return str(run_plan(s, "plan", "run", "night.toml")["state"])

    def launch() -> None:
        need(lambda: s.run("launch", "west:db", "--disks-only"), 60, "the launch")

    hooks = {
        "start": "[ ! -e broken ] && touch on",
        "stop": "rm -f on",
        "status": "[ -e on ] && echo on || echo off",
    }
    options: list[object] = []
    for kind, line in hooks.items():
        (s.home / kind).write_text(f"#!/bin/sh\ncd {s.home}\n{line}\n")
        (s.home / kind).chmod(0o755)
        options += [f"--{kind}-hook", s.home / kind]
    s.site("east", {"e1": ALL})
    s.found("west", "w1", ALL, more=options)
    s.settle("west")
    s.run("site", "pair", "east", "west")
    s.load("east", "db", {"db": b"x" * (1 << 20)})
    s.run("launch", "east:db", "--disks-only")
    (s.home / "night.toml").write_text('from = "east"\nto = "west"\n[[move]]\nflock = "db"\n')
    (s.home / "broken").touch()
    need(lambda: run() == "failed" and s.run("show", "east:db")["home"] == "west", 0, "the failure")
    upgrade(s)
    (s.home / "broken").unlink()
    if control:
        launch()
    if run() == "done" and not (s.home / "on").exists():
        return (
            False,
            f"the second run is done, and the guest is off. Served: {served(s, 'west:db')}",
        )
    if not control:
        launch()
    state = run()
    return state == "done", f"once the flock has been launched, the plan is {state}"


main(trial, last_release())
