"""A UEFI variable that a guest sets while its memory crosses outlives the live move, also if a `node drain` of its host is tried meanwhile."""

import time

from client_tools import attempt
from cluster import cluster
from many_uefi_variables import judge_at_west, launch, set_in
from real_guests import console, shown
from verdict import (
    CONTROL,
    conclude,
    need,
)


def check():
    with cluster("--nodes", 3, "--hosts", 2, "--link", "10mbit", "--cache", "64MiB") as c:
        east = launch(c)
        need(lambda: "SET 5." in east(), 120, "the guest")
        host = shown(c, "east:f", "a")["host"]
        # Holds the move back, or a slow guest would have left before its fortieth variable.
        c.run("link", "cap", "east", "west", "1mbit")
        moved = c.run("move", "east:f", "west", "--live", "--max-pause", "5s", "--detach")
        need(lambda: "SET 40." in east(), 90, "more variables")
        if not CONTROL:
            print("drain:", attempt(c, "node", "drain", "east", host, "--wait"))
        time.sleep(1)
        c.run("link", "cap", "east", "west", "off")
        c.dev("link", "set", "--link", "1gbit")
        c.run("job", "wait", moved["job"])
        west = console(c, "west:f", "a")
        need(lambda: "ALL-SET" in east() + west(), 60, "the last variable")
        confirmed = set_in(east() + west())
        return judge_at_west(c, confirmed)


conclude(check)
