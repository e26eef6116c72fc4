# Expected to fail: see the README's known issues.
"""A site that returns after a failover learns how its flocks run at their new home, so a failover back starts the right ones."""

import time

from failed_over import FAILOVER, copied, run_plan, served
from partitioned_sites import jobs_end, main
from verdict import need, until

STOPPED, STARTED = ["old0", "old1", "old2"], ["new0", "new1", "new2"]


def trial(sites, control):  # The control stops and launches them only after east has been fenced.
    def change():
        for flock in STOPPED:
            sites.run("stop", f"west:{flock}")
        for flock in STARTED:
            sites.run("launch", f"west:{flock}", "--disks-only")

    def listed():
        return sites.run("ls", "east")["flocks"]

    def thought_running():
        return sorted(it["name"] for it in listed() if it["at_home"]["running"])

    sites.found_pair()
    for flock in STOPPED + STARTED:
        copied(sites, flock, launch=flock in STOPPED)
    time.sleep(6)
    sites.cut_link()
    need(lambda: run_plan(sites, *FAILOVER, "--even-if-up")["state"] == "done", 0, "the failover")
    if not control:
        change()
    time.sleep(5)
    sites.heal()
    need(lambda: all(it["state"] == "copy" for it in listed()), 90, "east to be fenced")
    jobs_end(sites, "west")
    if control:
        change()
    until(lambda: thought_running() == STARTED, 30, 0.5)
    thought = thought_running()

    sites.stop("w1")
    state = run_plan(sites, "site", "failover", "west", "east", "--force", "--even-if-up")["state"]
    running = sorted(flock for flock in STOPPED + STARTED if served(sites, f"east:{flock}"))
    return thought == running == STARTED, (
        f"west ran {STARTED}. With the link up, east said that it ran {thought}, "
        f"and a failover, which is {state}, started {running}"
    )


main(trial)
