# Expected to fail: see the README's known issues.
"""Once a schedule is replaced by one with a longer interval, its standby does not call the copy late by the old one."""

import time

from sites_by_hand import main
from verdict import need, until


def trial(sites, control):  # The control turns the schedule off in between.
    def protection(site):
        return sites.run("show", f"{site}:shop")["protection"]

    def complaints():
        is_ready, reply = sites.attempt("site", "failover", "east", "west", "--dry-run")
        return sites.status("west")["problems"] + ([] if is_ready else [reply])

    sites.found_pair()
    sites.load("east", "shop", {"vm": b"x" * (1 << 20)})
    sites.run("launch", "east:shop", "--disks-only")
    sites.run("protect", "east:shop", "west", "--every", "5s")
    for _ in range(2):
        last = protection("east")["snapshot"]
        need(lambda: protection("east")["snapshot"] != last, 60, "a copy")
    time.sleep(1)
    if control:
        sites.run("protect", "east:shop", "--off")
    sites.run("protect", "east:shop", "west", "--every", "24h", "--keep-daily", 30)
    time.sleep(17)
    is_right = until(lambda: not complaints(), 15, 1)
    every = {site: protection(site)["every_s"] for site in ("east", "west")}
    return (
        bool(is_right),
        f"the interval is {every}; east is {sites.status('east')['state']}, and west says {complaints()}",
    )


main(trial)
