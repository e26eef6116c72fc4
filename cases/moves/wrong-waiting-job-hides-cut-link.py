"""A job that only waits shows `stalled` while the link is cut, at either site, and no longer once it heals. Needs root."""

import os

from partitioned_sites import ALL, main
from verdict import need, until


def trial(s, control):  # In the control only the link node that is asked loses its route.
    def states():
        views = [
            (site, job) for site in ("east", "west") for job in s.run("job", "ls", site)["jobs"]
        ]
        return {f"{site}:{job['flock']}": job["state"] for site, job in views}

    s.site("east", {"e1": ALL})
    s.site("west", {"w1": ALL})
    s.join("west", "w2", "link")
    s.settle("west")
    s.run("site", "pair", "east", "west")
    for flock in ("queued", "unoffered"):
        s.load("east", flock, {"a": os.urandom(1 << 20)})
    s.run("job", "limits", "west", "--copies", 0)
    s.run("copy", "east:queued@one", "west", "--detach")
    s.run("job", "limits", "east", "--moves", 0)
    s.run("move", "east:unoffered", "west", "--disks-only", "--detach")
    need(lambda: states().get("east:queued") == "queued", 60, "the queue")
    s.cut(["e1"], ["w1"] if control else ["w1", "w2"])
    is_shown = bool(until(lambda: set(states().values()) == {"stalled"}, 90, 1))
    during = states()
    s.heal()
    is_cleared = until(lambda: "stalled" not in states().values(), 40, 1)
    is_right = during["west:queued"] == "queued" if control else is_shown
    return is_right and is_cleared, f"during the cut: {during}; afterwards: {states()}"


main(trial)
