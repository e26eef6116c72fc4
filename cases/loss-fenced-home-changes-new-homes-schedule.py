# Expected to fail: see the known issues in the README.
"""What an old home does to a schedule after another site was promoted does not end the promoted site's schedule, or prune its snapshots."""

import os
import time

from partitioned_sites import ALL, main, put
from verdict import (
    SetUpFailed,
    until,
)

FLOCKS = ["ended", "trimmed"]


def trial(sites, control):
    sites.site("east", {"e1": ALL})
    sites.site("west", {"w1": ALL})
    sites.run("site", "pair", "east", "west")
    for flock in FLOCKS:
        sites.load("east", flock, {"a": os.urandom(1 << 20)})
        sites.run("launch", f"east:{flock}", "--disks-only")
        sites.run("protect", f"east:{flock}", "west", "--every", "2s", "--keep-last", "100")
        if not until(
            lambda: (sites.run("show", f"west:{flock}").get("protection") or {}).get("snapshot"), 30
        ):
            raise SetUpFailed("no copy arrived")
    sites.cut_link()
    for flock in FLOCKS:
        sites.run("promote", f"west:{flock}", "--force")
        sites.run("launch", f"west:{flock}", "--disks-only")
    for turn in range(5):
        put(sites, "west:trimmed", f"west {turn}")
        time.sleep(2)

    def names():
        return {one["name"] for one in sites.run("show", "west:trimmed")["snapshots"]}

    before = names()
    if not control:  # East's operator tidies up a site that has been given up.
        sites.run("protect", "east:ended", "--off")
        sites.run("protect", "east:trimmed", "west", "--every", "2s", "--keep-last", "1")
    sites.heal()
    if not until(
        lambda: all(sites.run("show", f"east:{flock}")["state"] == "copy" for flock in FLOCKS), 60
    ):
        raise SetUpFailed("east was not fenced")
    time.sleep(15)
    protected, gone = bool(sites.run("show", "west:ended").get("protection")), before - names()
    print("west's problems:", sites.status("west")["problems"])
    return protected and not gone, (
        f"at the promoted site, one flock is {'still' if protected else 'NO LONGER'} protected, "
        f"and the other lost {len(gone)} of its {len(before)} snapshots"
    )


main(trial)
