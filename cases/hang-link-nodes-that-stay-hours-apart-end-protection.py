"""A schedule with the advised quota goes on, though its link nodes' clocks stay five hours apart for days. Needs cc.

In the control they agree."""

import os
import time

from partitioned_sites import ALL
from sites_by_hand import Sites, main
from stepped_clock import restart_with_clocks
from verdict import until

HOUR_S, DAY_S = 3600, 24 * 3600
LAST, DAILY = 2, 3


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    def set_clocks(day: int) -> None:
        for name, clock in clocks.items():
            clock.set(evening + day * DAY_S + 5 * HOUR_S * (name == "e2" and not control))

    def protection() -> dict[str, str]:
        view: dict[str, str] = sites.run("show", "east:shop")["protection"]
        return view

    def is_copied_again() -> bool:
        seen: set[str] = set()
        return bool(until(lambda: seen.add(protection()["snapshot"]) or len(seen) > 4, 90))

    sites.site("east", {"e1": ALL, "e2": "link"})
    sites.site("west", {"w1": ALL})
    sites.run("site", "pair", "east", "west")
    clocks = restart_with_clocks(sites)
    evening = int(21.5 * HOUR_S - time.time()) % DAY_S
    for site in "east", "west":
        sites.settle(site)
        sites.run("project", "set", site, "default", "--snapshots", 1 + LAST + DAILY + 2)
    set_clocks(0)
    sites.load("east", "shop", {"a": os.urandom(1 << 20)})
    sites.run("launch", "east:shop", "--disks-only")
    sites.run(
        "protect", "east:shop", "west", "--every", "1s", "--keep-last", LAST, "--keep-daily", DAILY
    )
    for day in range(8):
        set_clocks(day)
        if not is_copied_again():
            return False, f"on day {day} the copies have ended: {protection()['error']}"
    return True, "the schedule went on for eight days"


main(trial)
