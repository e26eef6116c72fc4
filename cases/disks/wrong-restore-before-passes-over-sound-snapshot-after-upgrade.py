"""After an upgrade, `restore --before` still takes the snapshot from just before that time, if no promotion
overruled it.

Under 0.8.0 the flock is copied, snapshotted, and copied again. It fails over to that last copy and
back, and the copy is deleted, as a schedule would. In the control the upgrade comes first."""

import os
import time
from datetime import UTC, datetime

from partitioned_sites import get, jobs_end, put
from sites_by_hand import Sites
from stored_sites import Facts, main
from upgraded_sites import upgrade
from verdict import need


def before(s: Sites) -> Facts:
    s.found_pair()
    s.load("east", "shop", {"vm": os.urandom(1 << 20)})
    s.run("launch", "east:shop", "--disks-only")
    for day in "monday", "tuesday":
        put(s, "east:shop", day)
        s.run("snapshot", f"east:shop@{day}")
    s.run("copy", "east:shop@monday", "west")
    time.sleep(2)
    moment = datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
    time.sleep(1)
    put(s, "east:shop", "wednesday")
    s.run("snapshot", "east:shop@wednesday")
    s.run("copy", "east:shop@wednesday", "west")
    jobs_end(s, "east")
    put(s, "east:shop", "never copied")

    s.stop("e1")
    s.run("site", "failover", "east", "west", "--force")
    s.start("e1")
    need(lambda: s.run("site", "failback", "west", "east", "--dry-run"), 90, "east", 1)
    s.run("site", "failback", "west", "east")
    jobs_end(s, "east")
    jobs_end(s, "west")
    s.run("stop", "east:shop")
    s.run("rm", "east:shop@wednesday", "--yes")

    return {"moment": moment}


def after(s: Sites, facts: Facts) -> tuple[bool, str]:
    moment = facts["moment"]
    upgrade(s)
    is_done, reply = s.attempt("restore", "east:shop", "--before", moment)
    if not is_done:
        return True, f"the restore was refused: {reply}"
    s.run("launch", "east:shop", "--disks-only")
    text = get(s, "east:shop")
    return text == "tuesday", f"the flock held 'tuesday'; the restore put back {text!r}: {reply}"


main(before, after)
