# Expected to fail: see the known issues in the README.
"""While a protected flock only waits in the queue of moves, its schedule goes on, or `show` says why it does not."""

import os
import time

from sites_by_hand import main
from verdict import (
    SetUpFailed,
    until,
)


def trial(s, control):
    s.site("east", {"e1": "catalog,link,storage,host"})
    s.site("west", {"w1": "catalog,link,storage,host"})
    s.run("site", "pair", "east", "west")
    s.load("east", "shop", {"db": os.urandom(1 << 20)})
    s.run("launch", "east:shop", "--disks-only")
    s.run("protect", "east:shop", "west", "--every", "2s")
    if not until(lambda: s.run("show", "east:shop")["protection"]["snapshot"], 60):
        raise SetUpFailed("no copy reached west")
    # Stands for the night's other moves, which have every place.
    s.run("job", "limits", "east", "--moves", 0)
    job = None if control else s.run("move", "east:shop", "west", "--detach")["job"]
    time.sleep(24)
    state = job and s.run("job", "show", job)["state"]
    if state not in (None, "queued"):
        raise SetUpFailed(f"the move is {state}")
    view = s.run("show", "east:shop")
    age, error = view["protection"]["age_s"], view["protection"]["error"]
    return (
        age < 12 or bool(error),
        f"the flock is {view['state']} and its move is {state}; its copy is {age:.0f} s old at an interval of 2 s; error: {error}",
    )


main(trial)
