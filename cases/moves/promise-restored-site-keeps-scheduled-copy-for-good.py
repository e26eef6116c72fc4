"""A schedule prunes all of its copies, also one that reached a restored site before that knew the flock had left.

In the control the site's second node is up, and the schedule is off until the site has given way."""

import os
import time

from partitioned_sites import ALL, put
from sites_by_hand import main
from verdict import need, until


def trial(s, control):
    def scheduled(site):
        listed = s.run("show", f"{site}:shop")["snapshots"]
        return sorted(it["name"] for it in listed if it["name"].startswith("auto-"))

    def work(site, seconds):
        for _ in range(seconds):
            put(s, f"{site}:shop", os.urandom(8).hex())
            time.sleep(1)

    def protect():
        s.run("protect", "west:shop", "east", "--every", "2s", "--keep-last", 2)

    s.site("east", {"e1": ALL, "e2": "host"})
    s.site("west", {"w1": ALL})
    s.run("site", "pair", "east", "west")
    s.load("east", "shop", {"a": os.urandom(1 << 20)})
    s.run("site", "backup", "east", "backup.json")
    s.run("job", "wait", s.run("move", "east:shop", "west", "--disks-only")["job"])
    s.stop("e1", "e2")
    s.restore("e1", "backup.json")
    s.start("e2") if control else protect()
    s.start("e1")
    need(lambda: s.run("show", "east:shop")["state"] == "copy", 40, "east to give way")
    protect() if control else s.start("e2")
    s.settle("east")
    s.run("gc", "east")
    work("west", 8)
    old = set(need(lambda: scheduled("east"), 20, "a copy"))
    if until(lambda: work("west", 1) or not old & set(scheduled("east")), 20):
        return True, "they are all pruned"
    return False, f"with --keep-last 2, east keeps {scheduled('east')}"


main(trial)
