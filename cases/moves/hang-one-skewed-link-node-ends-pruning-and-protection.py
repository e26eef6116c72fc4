"""A schedule with the advised quota goes on, though one link node's clock was an hour ahead near midnight."""

import os
import time

from partitioned_sites import ALL
from sites_by_hand import main
from stepped_clock import restart_with_clocks
from verdict import until

HOUR_S, DAY_S = 3600, 24 * 3600
LAST, DAILY = 2, 3


def trial(sites, control):  # In the control the clocks agree.
    def set_clocks(days, e2_ahead_s=0):
        for name, clock in clocks.items():
            clock.set(evening + days * DAY_S + e2_ahead_s * (name == "e2"))

    def view():
        return sites.run("show", "east:shop")

    sites.site("east", {"e1": ALL, "e2": "link"})
    sites.site("west", {"w1": ALL})
    sites.run("site", "pair", "east", "west")
    clocks = restart_with_clocks(sites)
    sites.settle("east")
    sites.settle("west")
    evening = int(23.5 * HOUR_S - time.time()) % DAY_S
    set_clocks(0)
    sites.load("east", "shop", {"a": os.urandom(1 << 20)})
    sites.run("launch", "east:shop", "--disks-only")
    sites.run("project", "set", "east", "default", "--snapshots", 1 + LAST + DAILY + 2)
    keep = ["--keep-last", LAST, "--keep-daily", DAILY]
    sites.run("protect", "east:shop", "west", "--every", "1s", *keep)
    set_clocks(0, 0 if control else HOUR_S)
    time.sleep(30)
    for day in range(1, 9):
        set_clocks(day)
        time.sleep(1.5)
    copy = view()["protection"]["snapshot"]
    goes_on = until(lambda: view()["protection"]["snapshot"] != copy, 15)
    times = [it["created"][5:16] for it in view()["snapshots"]]
    return bool(goes_on), f"after 8 days of right clocks: {times}; {view()['protection']}"


main(trial)
