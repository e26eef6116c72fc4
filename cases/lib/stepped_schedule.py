"""A schedule with the room that projects.md advises, whose clocks step back on some days."""

import os
import time

from stepped_clock import restart_with_clocks
from verdict import until

HOUR_S, DAY_S, DAILY = 3600, 24 * 3600, 4


def goes_on(s, control, days=(1, 2)):  # In the control the clocks step back by one hour, not four.
    def protection():
        return s.run("show", "east:shop")["protection"]

    def is_copied_at(day, hour):
        for clock in clocks.values():
            clock.set(midnight + day * DAY_S + hour * HOUR_S)
        seen = set()
        return until(lambda: seen.add(protection()["snapshot"]) or len(seen) > 3, 25)

    s.found_pair()
    clocks = restart_with_clocks(s)
    midnight = int(-time.time()) % DAY_S
    for site in ("east", "west"):
        s.settle(site)
        s.run("project", "set", site, "default", "--snapshots", 1 + DAILY + 2)
    s.load("east", "shop", {"a": os.urandom(1 << 20)})
    s.run("protect", "east:shop", "west", "--every", "1s", "--keep-daily", DAILY)
    back = 21 if control else 18
    times = [(day, hour) for day in range(5) for hour in (22, back)[: 1 + (day in days)]]
    for day, hour in times:
        if not is_copied_at(day, hour) and not is_copied_at(day + 9, hour):
            return False, f"no copy since day {day} at {hour}:00: {protection()['error']}"
    return True, "the schedule went on"
