"""Both sites name a flock whose copies have stopped, though the link is up and no job is stalled."""

import os

from site_reports import becomes_ok, comes_to_name, seen
from sites_by_hand import main
from verdict import need

# Enough for some of their schedules to run on another link node than the one that is asked.
FLOCKS = [f"f{n}" for n in range(6)]


def trial(s, control):  # In the control the standby's quota refuses nothing.
    s.site("east", {"e1": "catalog,link,storage", "e2": "link"})
    s.site("west", {"w1": "catalog,link,storage"})
    s.run("site", "pair", "east", "west")
    for flock in *FLOCKS, "hourly":
        s.load("east", flock, {"a": os.urandom(1 << 16)})
        s.run("protect", f"east:{flock}", "west", "--every", "3s" if flock in FLOCKS else "1h")
        need(lambda: s.run("show", f"east:{flock}")["protection"]["snapshot"], 60, "a copy")
    if not control:
        s.run("project", "set", "west", "default", "--snapshots", "1")
        problem = "^" + ", ".join(f"default/{flock}" for flock in FLOCKS) + ": .* late"
        series = [f'protection_late{{project="default",flock="{flock}"}}' for flock in FLOCKS]
        for site in "east", "west":
            if not (comes_to_name(s, site, problem, *series) and s.settle(site)):
                return False, seen(s, site)
        s.run("project", "set", "west", "default", "--snapshots", "1000")
    return becomes_ok(s, "east") and becomes_ok(s, "west"), seen(s, "east")


main(trial)
