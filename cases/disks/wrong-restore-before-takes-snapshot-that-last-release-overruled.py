"""`restore --before` does not put back what an overruled site wrote, though 0.8.0 made the failover.

West takes over while east is cut off and goes on writing. The failover ends, both sites are upgraded, and the
flock fails back. In the control the upgrade comes first."""

import os
import time
from datetime import UTC, datetime

from partitioned_sites import get, jobs_end, put
from sites_by_hand import Sites
from stored_sites import Facts, main
from upgraded_sites import upgrade
from verdict import need


def is_served(s: Sites, flock: str) -> bool:
    return s.run("show", flock)["vms"][0]["state"] == "serving"


def before(s: Sites) -> Facts:
    def run_only(site: str, node: str) -> None:
        """The two sites take turns, so neither hears the other."""
        s.stop("e1", "w1")
        s.start(node)
        need(lambda: s.run("show", f"{site}:shop"), 60, f"{site} to start")

    s.found_pair()
    s.load("east", "shop", {"vm": os.urandom(1 << 20)})
    s.run("launch", "east:shop", "--disks-only")
    put(s, "east:shop", "copied")
    s.run("copy", "east:shop", "west")
    jobs_end(s, "east")

    s.stop("e1")
    s.run("site", "failover", "east", "west", "--force")
    put(s, "west:shop", "real work")
    s.run("snapshot", "west:shop@real")
    run_only("east", "e1")
    need(lambda: is_served(s, "east:shop"), 60, "east to serve its disk")
    put(s, "east:shop", "overruled")
    s.run("snapshot", "east:shop@overruled")
    time.sleep(2)
    moment = datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
    s.start("w1")
    need(lambda: s.run("show", "east:shop")["state"] == "copy", 60, "east to give way")
    jobs_end(s, "east")
    jobs_end(s, "west")

    return {"moment": moment}


def after(s: Sites, facts: Facts) -> tuple[bool, str]:
    moment = facts["moment"]
    upgrade(s)
    need(lambda: is_served(s, "west:shop"), 60, "west to serve its disk")
    need(lambda: s.run("site", "failback", "west", "east", "--dry-run"), 90, "east", 1)
    s.run("site", "failback", "west", "east")
    s.run("stop", "east:shop")
    is_done, reply = s.attempt("restore", "east:shop", "--before", moment)
    if not is_done:
        return True, f"the restore was refused: {reply}"
    s.run("launch", "east:shop", "--disks-only")
    text = get(s, "east:shop")
    return text in ("copied", "real work"), (
        f"at {moment} the flock held 'real work'; restore --before put back {text!r}: {reply}"
    )


main(before, after)
