"""A `disk add` that follows a cancelled live move reaches the running guest, with no reboot."""

import random
import time

from client_tools import attempt, finish, start
from cluster import cluster
from real_guests import console, load, vm
from verdict import (
    CONTROL,
    conclude,
    need,
    until,
)

TRIES = 12


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "20ms", "--cache", "64MiB") as c:
        load(c, "east", "f", vm(c.scratch, "a", "flock=disks"))
        c.run("launch", "east:f")
        log = console(c, "east:f", "a")
        need(lambda: "FLOCK-DISK root" in log(), 90, "the guest")
        c.run("link", "cap", "east", "west", "8mbit")
        for n in range(TRIES):
            job = c.run("move", "east:f", "west", "--live", "--detach")["job"]
            need(lambda: "memory" in c.run("job", "show", job)["step"], 60, "the memory to cross")
            time.sleep(1 + random.random() / 2)
            cancel = start(c, "job", "cancel", job)
            if CONTROL:
                cancel.wait()
                time.sleep(1.5)
            # As a script would, it tries again for as long as the flock is said to be moving.
            for _ in range(100):
                status, reply = attempt(
                    c, "disk", "add", "east:f", "a", f"data{n}", "--size", "8MiB"
                )
                if "is moving" not in reply.get("error", ""):
                    break
            finish(cancel)
            is_seen = until(lambda: f"FLOCK-DISK data{n} " in log(), 20)
            if status or not is_seen:
                return (
                    False,
                    f"try {n + 1}: the guest {'sees' if is_seen else 'after 20 s lacks'} its disk; `disk add` exited {status}: {reply.get('error')}",
                )
        return True, f"the guest saw all {TRIES} disks"


conclude(check)
