"""An evacuation must not wait for the copy of a flock that it does not cover.

A flock whose disks are still blank has a copy queued at west, behind a slow one. Another flock is
evacuated with `--match`, and the job must be done once that has arrived. With --control the blank
flock has one block of data."""

import os

from sites_by_hand import Sites, main
from verdict import need, until


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    def job(name: str) -> dict:
        return sites.run("job", "show", name)

    def arriving(flock: str) -> bool:
        return any(it["flock"] == flock for it in sites.run("job", "ls", "west")["jobs"])

    sites.found_pair()
    sites.load("east", "slow", {"vm": os.urandom(32 << 20)})
    sites.load("east", "blank", {"vm": os.urandom(4096 * control).ljust(1 << 20, b"\0")})
    sites.load("east", "shop", {"vm": b"shop"})
    sites.run("job", "limits", "west", "--copies", 1)
    sites.run("link", "cap", "east", "west", "200kbit")
    slow = sites.run("copy", "east:slow@one", "west", "--detach")["job"]
    need(lambda: job(slow)["link_bytes"], 120, "the slow copy to begin")
    sites.run("copy", "east:blank@one", "west", "--detach")
    need(lambda: arriving("blank"), 120, "west to hear of the blank flock")

    plan = sites.run("site", "evacuate", "east", "west", "--match", "shop", "--detach")["job"]
    need(lambda: job(plan)["flocks"][0]["state"] == "done", 300, "shop to arrive")
    until(lambda: job(plan)["ended"], 60, 1)
    seen = job(plan)
    if seen["state"] == "done":
        return True, "the evacuation is done"
    return False, f"shop has arrived, and its evacuation is {seen['state']}: {seen['error']}"


main(trial)
