"""A failover's dry run must not call a flock plainly ready if its copy is old and nothing will renew it.

The manual says that it checks the copies' ages. Here the schedule has dropped its standby.
In the control the schedule keeps its standby and the home is down, so the copy is just as old."""

import os
import time

from sites_by_hand import Sites, main
from verdict import need

EVERY = ("--every", "2s")


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    sites.found_pair()
    sites.load("east", "shop", {"vm": os.urandom(1 << 20)})
    sites.run("launch", "east:shop", "--disks-only")
    sites.run("protect", "east:shop", "west", *EVERY)
    need(lambda: sites.run("show", "east:shop")["protection"]["snapshot"], 60, "the first copy")
    need(lambda: sites.run("show", "west:shop")["protection"], 60, "west to know the schedule")
    if control:
        sites.stop("e1")
    else:
        sites.run("protect", "east:shop", "--no-standby")
    time.sleep(30)

    age_s = sites.run("ls", "west")["flocks"][0]["copy_age_s"]
    is_ready, reply = sites.attempt("site", "failover", "east", "west", "--dry-run")
    note = reply["flocks"][0]["note"] if isinstance(reply, dict) else reply
    said = "ready" if is_ready else "not ready"
    return bool(
        note
    ), f"the copy is {age_s:.0f} s old, and the dry run is {said}, with remark {note}"


main(trial)
