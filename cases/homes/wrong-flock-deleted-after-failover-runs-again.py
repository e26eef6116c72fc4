"""A protected flock that is deleted after a failover must not run again when its old home returns.

Deleting a flock takes a `promote` back, but never a failover. In the control a copy by hand is pending, which makes any
promotion stand."""

import os

from failed_over import FAILOVER, served
from sites_by_hand import Sites, main
from verdict import need, until


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    def is_copy_pending() -> bool:
        jobs = sites.run("job", "ls", "west")["jobs"]
        return any(it["kind"] == "copy" and it["to"] == "east" and not it["ended"] for it in jobs)

    sites.found_pair()
    sites.load("east", "shop", {"vm": os.urandom(1 << 20)})
    sites.run("launch", "east:shop", "--disks-only")
    sites.run("protect", "east:shop", "west", "--every", "3s")
    need(lambda: sites.run("show", "east:shop")["protection"]["snapshot"], 60, "the first copy")
    need(lambda: sites.run("show", "west:shop")["protection"], 60, "west to know the schedule")
    sites.stop("e1")
    need(lambda: sites.run(*FAILOVER)["state"] == "done", 0, "the failover")
    need(is_copy_pending, 60, "the schedule's copy to east", 0.5)
    if control:
        sites.run("copy", "west:shop", "east", "--detach")
    sites.run("stop", "west:shop")
    sites.run("rm", "west:shop", "--yes")

    sites.start("e1")
    sites.settle("east")
    if until(lambda: sites.run("show", "east:shop")["state"] == "copy", 45, 0.5):
        return True, "east has given the flock up"
    state, vms = sites.run("show", "east:shop")["state"], served(sites, "east:shop")
    at_west = [it["name"] for it in sites.run("ls", "west")["flocks"]]
    return False, f"the deleted flock is {state} at east with VMs {vms}, and west lists {at_west}"


main(trial)
