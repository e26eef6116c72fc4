"""The next run of an evacuation, or its failback, starts just the VMs that ran and that nobody has stopped since.

In the control they start at the first run."""

from failed_over import run_plan, served
from partitioned_sites import ALL, jobs_end
from sites_by_hand import Sites, main
from verdict import need

EVACUATE = ("site", "evacuate", "east", "west")
HOOKS = {
    "start": "[ ! -e broken ] && touch $2.on",
    "stop": "rm -f $2.on",
    "status": "[ -e $2.on ] && echo on || echo off",
}


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    options: list[object] = []
    for kind, line in HOOKS.items():
        (sites.home / kind).write_text(f"#!/bin/sh\ncd {sites.home}\n{line}\n")
        (sites.home / kind).chmod(0o755)
        options += [f"--{kind}-hook", sites.home / kind]
    sites.site("east", {"e1": ALL})
    sites.found("west", "w1", ALL, more=options)
    sites.settle("west")
    sites.run("site", "pair", "east", "west")
    for flock in "db", "mail", "shop":
        sites.load("east", flock, {vm: b"x" * (1 << 20) for vm in (flock, f"{flock}-spare")})
        sites.run("launch", f"east:{flock}", "--disks-only", "--vm", flock)
    if not control:
        (sites.home / "broken").touch()
    need(lambda: (run_plan(sites, *EVACUATE)["state"] == "done") == control, 0, "the first run")
    (sites.home / "broken").unlink(missing_ok=True)
    jobs_end(sites, "west")

    sites.run("stop", "west:mail", "--force")
    back = run_plan(sites, "site", "failback", "west", "east", "--match", "shop")["state"]
    at_east = served(sites, "east:shop")
    second, third = run_plan(sites, *EVACUATE), run_plan(sites, *EVACUATE)
    running = [
        sorted(it.stem for it in sites.home.glob("*.on")),
        served(sites, "west:mail"),
        at_east,
    ]
    states = [back, second["state"], third["state"]]
    return running == [["db", "shop"], [], ["shop"]] and set(states) == {"done"} and not third[
        "flocks"
    ], (f"the plans are {states}, these run: {running}, and the third run did {third['flocks']}")


main(trial)
