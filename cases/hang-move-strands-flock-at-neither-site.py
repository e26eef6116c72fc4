# Expected to fail: see the known issues in the README.
"""Cancelling a copy does not strand a move of the same flock: the flock ends up living at exactly one site.

--control leaves the copy alone."""

import time

from cluster import cluster
from two_sites import attempt, block, get, jobs, make, put
from verdict import CONTROL, SetUpFailed, conclude, wait_for


def states(c):
    return {
        site: (attempt(c, "show", f"{site}:shop")[0] or {"state": "absent"})["state"]
        for site in ("east", "west")
    }


def scenario():
    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "20ms", "--link", "40mbit") as c:
        make(c, mib=32)
        c.run("launch", "east:shop", "--disks-only")
        put(c, "east:shop", block("flushed"))
        c.run("stop", "east:shop")
        # West's host restarts. That holds the move's offer up for a moment, as a cut link might.
        host = c.nodes("west", "host")[0]
        c.kill(host)
        time.sleep(1)
        move = c.run("move", "east:shop", "west", "--when", "complete", "--disks-only", "--detach")[
            "job"
        ]
        copy = c.run("copy", "east:shop", "west", "--detach")["job"]
        wait_for("the copy's offer", lambda: c.run("job", "show", copy)["offered"])
        c.dev("start", host["name"])
        wait_for("the move's offer", lambda: c.run("job", "show", move)["offered"])
        if not CONTROL:
            _, error = attempt(c, "job", "cancel", copy)
            if error:
                raise SetUpFailed(error)
        began = time.time()

        def is_open():
            return [j for j in jobs(c, "east") if j["job"] == move and not j["ended"]]

        while time.time() - began < 60 and is_open():
            time.sleep(1)
        now = states(c)
        homes = [site for site in now if now[site] in ("running", "stopped")]
        if len(homes) == 1 and not is_open():
            c.run("launch", f"{homes[0]}:shop", "--disks-only")
            return get(c, f"{homes[0]}:shop") == block("flushed"), f"the flock runs at {homes[0]}"
        views = {
            site: [(j["state"], j["step"]) for j in jobs(c, site) if j["job"] == move]
            for site in now
        }
        for words in (
            ["job", "cancel", move],
            ["launch", "east:shop"],
            ["launch", "west:shop"],
            ["rm", "west:shop", "-y"],
        ):
            print(attempt(c, *words, timeout=15)[1])
        return (
            False,
            f"60 s later, with link and nodes healthy, the flock is {states(c)} and the move is {views}",
        )


conclude(scenario)
