"""`status` is `at_risk` when some chunks have one reachable copy.

One storage node of five has filled, so newer chunks have two copies, and then another dies.
In the control the first has room.
"""

import os
import time

from sites_by_hand import Sites, main
from verdict import need


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    sites.found("east", "e1", "catalog,link")
    for number in range(1, 5):
        sites.join("east", f"s{number}", "storage")
    sites.join("east", "s5", "storage", more=["--capacity", "1GiB" if control else "32MiB"])
    need(lambda: sum(it["partitions"] > 0 for it in sites.settle("east")["nodes"]) == 5, 90, "five")
    for flock in "early", "shop":
        sites.load("east", flock, {"a": os.urandom(48 << 20)})
    time.sleep(10)
    print("before:", sites.status("east")["problems"])
    print("chunks by their copies:", sites.run("verify", "east:shop@one")["copies"])
    sites.stop("s4")
    time.sleep(10)
    found = sites.run("verify", "east:shop@one")
    status = sites.status("east")
    return found["copies_min"] >= 2 or status["state"] == "at_risk", (
        f"chunks by their copies {found['copies']}; {status['state']}: {status['problems']}"
    )


main(trial)
