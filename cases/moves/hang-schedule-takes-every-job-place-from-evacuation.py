"""A plan that waits for a place in its project's `--jobs` quota must get one that falls free.

The project may have one job. Its schedule's copies take longer than their interval, so each begins
as the last one ends. The evacuation must move the flock before ten more of them have had the place.
With --control the schedule's interval is an hour."""

import os

from partitioned_sites import ALL
from sites_by_hand import Sites, main
from verdict import need

PROJECT = "--project", "acme"
TURNS = 10


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    def copies() -> set[str]:
        jobs = sites.run("job", "ls", "east")["jobs"]
        return {job["job"] for job in jobs if job["kind"] == "copy" and job["state"] == "done"}

    def plan() -> dict:
        return sites.run("job", "show", evacuation)

    sites.site("east", {"e1": ALL})
    sites.site("west", {"w1": ALL})
    sites.run("site", "pair", "east", "west")
    sites.load("east", "shop", {"vm": os.urandom(1 << 20)}, "one", *PROJECT)
    sites.run("launch", "east:shop", "--disks-only", *PROJECT)
    sites.run("project", "set", "east", "acme", "--jobs", 1)
    # A project's copy takes at least 2 s (api.md).
    sites.run("protect", "east:shop", "west", "--every", "1h" if control else "1s", *PROJECT)
    before = need(copies, 120, "the first copy")

    evacuation = sites.run("site", "evacuate", "east", "west", "--detach")["job"]
    need(lambda: plan()["ended"] or len(copies() - before) >= TURNS, 600, "either to go on", 1)
    seen, passed_by = plan(), len(copies() - before)
    (flock,) = seen["flocks"]
    if seen["state"] == "done" or (not seen["ended"] and flock.get("job")):
        return True, f"the evacuation got its place after {passed_by} scheduled copies"
    return False, (
        f"{passed_by} later scheduled copies have had the place, and the evacuation is"
        f" {seen['state']}: {flock['error']}"
    )


main(trial)
