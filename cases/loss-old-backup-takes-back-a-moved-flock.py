# Expected to fail: see the known issues in the README.
"""A site restored from a backup made during a hand-over does not take back a flock that its destination took and still runs."""

import json
import os
import time

from partitioned_sites import ALL, get, jobs_end, main, put
from stepped_clock import Clock
from verdict import (
    SetUpFailed,
    until,
)


def trial(sites, control):
    sites.site("east", {"e1": ALL})
    sites.site("west", {"w1": ALL})
    sites.run("site", "pair", "east", "west")
    for attempt in range(12):  # Backups run beside a move, until one falls in its hand-over.
        flock = f"shop{attempt}"
        sites.load("east", flock, {"a": os.urandom(1 << 20)})
        sites.run("launch", f"east:{flock}", "--disks-only")
        job = sites.run("move", f"east:{flock}", "west", "--detach")["job"]
        for _ in range(400):
            sites.run("site", "backup", "east", "backup.json")
            text = (sites.home / "backup.json").read_text()
            record = json.dumps(
                [table[job] for table in json.loads(text)["tables"].values() if job in table]
            )
            if '"given"' in record or '"departure": "taken"' in record:
                break
        sites.run("job", "wait", job)
        if '"given"' in record:
            break
    else:
        raise SetUpFailed("no backup fell in a hand-over")
    put(sites, f"west:{flock}", "a week of work")
    jobs_end(sites, "east")
    time.sleep(2)

    # Eight days pass at both sites, or one in the control.
    clock, later = Clock(sites.home), (1 if control else 8) * 86400
    clock.set(later)
    os.environ.update(clock.env)
    sites.stop("e1", "w1")
    sites.start("w1")
    sites.settle("west")
    clock.set(later, timers_s=890)  # Old jobs are pruned every quarter of an hour.
    pruned = until(
        lambda: job not in [one["job"] for one in sites.run("job", "ls", "west")["jobs"]], 25
    )
    print("west has pruned the job:", bool(pruned))
    sites.stop("w1")
    clock.set(later)
    sites.start("w1")
    sites.settle("west")
    sites.restore("e1", "backup.json")
    sites.start("e1")
    sites.settle("east")
    jobs_end(sites, "east")
    time.sleep(10)

    def states():
        return {site: sites.run("show", f"{site}:{flock}")["state"] for site in ("east", "west")}

    print(
        states(),
        [(j["kind"], j["state"], j["error"]) for j in sites.run("job", "ls", "east")["jobs"]],
    )
    if states()["east"] == "copy":
        return True, f"the flock is {states()}"
    sites.attempt("launch", f"east:{flock}", "--disks-only")
    if not until(lambda: states()["east"] == "running", 10):
        return states()["west"] == "running", f"the flock is {states()}"
    saw = f"east took the flock back: it is {states()}, and east's disk has the week's work: {get(sites, f'east:{flock}') == 'a week of work'}"
    print(
        "west's snapshots:",
        [one["name"] for one in sites.run("show", f"west:{flock}")["snapshots"]],
    )
    return False, saw


main(trial)
