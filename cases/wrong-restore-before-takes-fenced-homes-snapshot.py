# Expected to fail: see the README's known issues.
"""After a failover and its failback, `restore --before` does not put back what the overruled site wrote meanwhile."""

import os
import time
from datetime import UTC, datetime

from failed_over import FAILOVER, run_plan
from partitioned_sites import get, main, put
from verdict import need


def trial(sites, control):  # In the control east's guest writes nothing once it is overruled.
    def newest(site):
        return sites.run("show", f"{site}:shop")["snapshots"][-1]["name"]

    def next_snapshots(*where):
        for _ in range(2):
            last = {site: newest(site) for site in where}
            need(lambda: all(newest(site) != last[site] for site in where), 60, "snapshots")

    sites.found_pair()
    sites.load("east", "shop", {"vm": os.urandom(1 << 20)})
    sites.run("launch", "east:shop", "--disks-only")
    put(sites, "east:shop", "copied")
    sites.run("protect", "east:shop", "--every", "2s", "--keep-within", "1h")
    sites.run("copy", "east:shop", "west")

    sites.cut_link()
    need(lambda: run_plan(sites, *FAILOVER, "--even-if-up")["state"] == "done", 0, "the failover")
    put(sites, "west:shop", "real work")
    if not control:
        put(sites, "east:shop", "overruled")
    next_snapshots("east", "west")
    time.sleep(1)
    moment = datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
    time.sleep(1)
    put(sites, "west:shop", "mistake")
    next_snapshots("west")

    sites.heal()
    need(lambda: sites.run("site", "failback", "west", "east", "--dry-run"), 90, "east", 1)
    sites.run("site", "failback", "west", "east")
    sites.run("stop", "east:shop")
    is_done, reply = sites.attempt("restore", "east:shop", "--before", moment)
    if not is_done:
        return True, f"the restore was refused: {reply}"
    sites.run("launch", "east:shop", "--disks-only")
    text = get(sites, "east:shop")
    return text in ("copied", "real work"), (
        f"at {moment} the flock held 'real work'; restore --before took {reply['snapshot']}, which holds {text!r}"
    )


main(trial)
