"""Both sites name a flock whose schedule has failed, long before its copy is late."""

import os

from site_reports import becomes_ok, comes_to_name, seen
from sites_by_hand import Sites, main
from verdict import until


def trial(s: Sites, control: bool) -> tuple[bool, str]:  # In the control no quota refuses anything.
    s.found_pair()
    # The home's quota refuses a snapshot, and the standby's a copy.
    for full, flock in ("east", "uncut"), ("west", "uncopied"):
        s.load("east", flock, {"a": os.urandom(1 << 16)})
        protect = "protect", f"east:{flock}", "west", "--every", "300d"
        if not control:
            s.run("project", "set", full, "default", "--snapshots", "1")
            s.run(*protect)
            series = f'protection_failing{{project="default",flock="{flock}"}}'
            for site in "east", "west":
                problem = f"^default/{flock}: .* failed.* quota at site {full}"
                if not comes_to_name(s, site, problem, series):
                    return False, seen(s, site)
            s.run("project", "set", full, "default", "--snapshots", "none")
        s.run(*protect)
        if not until(lambda: s.run("show", f"east:{flock}")["protection"]["snapshot"], 60):
            return False, f"`protect` did not try {flock} again"
        for site in "east", "west":
            if not becomes_ok(s, site):
                return False, seen(s, site)
    return True, seen(s, "west")


main(trial)
