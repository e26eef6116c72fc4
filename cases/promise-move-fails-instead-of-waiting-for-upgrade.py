"""A move that is begun between two sites' upgrades waits until both are done, also without --detach."""

import os
from concurrent.futures import ThreadPoolExecutor

from cluster import binary, old_release
from partitioned_sites import ALL
from sites_by_hand import main
from verdict import need, until


def trial(s, control):  # In the control the move has --detach.
    def upgrade(name):
        s.stop(name)
        s.start(name)

    def job():
        return s.run("job", "ls", "east")["jobs"][0]

    s.site("east", {"e1": ALL})
    s.site("west", {"w1": ALL, "w2": "host"})
    s.run("site", "pair", "east", "west")
    s.load("east", "shop", {"a": os.urandom(1 << 20)})
    s.run("launch", "east:shop", "--disks-only")
    s.program = binary()
    upgrade("e1")
    upgrade("w1")
    need(lambda: s.status("east") and s.status("west"), 60, "the restart")
    with ThreadPoolExecutor() as pool:
        pool.submit(s.attempt, "move", "east:shop", "west", *["--detach"] * control)
        need(lambda: s.run("job", "ls", "east")["jobs"], 30, "the job")
        need(lambda: "node w2" in (job()["error"] or ""), 30, "west's answer")
        until(lambda: job()["ended"], 35)
        upgrade("w2")
        until(lambda: job()["ended"], 40)
    return job()["state"] == "done", f"the move is {job()['state']}: {job()['error']}"


main(trial, old_release("06ac382"))
