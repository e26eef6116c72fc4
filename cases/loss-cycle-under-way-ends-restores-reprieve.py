# Expected to fail: see the README's known issues.
# Takes 2 minutes
"""After a restore no cycle starts by itself and nothing newer than the backup is deleted, also if one was under way.

The store is nine tenths full, so that cycles start every 90 s. Nobody runs `gc`. The catalog node is stopped for the
restore just as a cycle has begun. The control stops it between cycles."""

import os
import time

from sites_by_hand import main
from verdict import SetUpFailed, need, until


def trial(s, control):
    s.found("east", "head", "catalog,link")
    s.join("east", "s1", "storage", more=["--capacity", "128MiB"])
    s.settle("east")
    s.run("site", "backup", "east", "older")

    # One block in each span gives the map many pages, so that a cycle lasts some milliseconds.
    with open(s.home / "wide.raw", "wb") as wide:
        for span in range(2000):
            os.pwrite(wide.fileno(), os.urandom(4096), span << 22)
    vm = '[[vm]]\nname = "vm"\ndisks = [{ name = "root", image = "wide.raw" }]\n'
    (s.home / "wide.toml").write_text('name = "wide"\n' + vm)
    s.run("import", "wide.toml", "east", "--snapshot", "one")
    for number in range(64):
        store = next(it for it in s.status("east")["nodes"] if it["name"] == "s1")
        if store["free_bytes"] < store["disk_bytes"] / 9:
            break
        length = max(store["free_bytes"] // 4, 1 << 20)
        s.load("east", f"filler{number}", {"vm": os.urandom(length)})
    s.run("site", "backup", "east", "newer")

    marks = s.home / "s1/data/store/marks"
    if not control:
        need(lambda: marks.exists() and any(marks.iterdir()), 200, "a cycle to begin", 0.0002)
    s.stop("head")
    s.restore("head", s.home / "older")
    s.start("head")

    def last_cycle():
        """Of the restored catalog, whose generations start far above the old one's."""
        last = s.status("east")["collection"]["last"]
        return last and last["generation"] > 1000 and last

    if not until(last_cycle, 30, 1):
        if not control and "collected" in s.log("s1"):
            raise SetUpFailed("the cycle ended before the restore")
        return True, "no cycle ran after the restore"
    until(lambda: last_cycle()["bytes_freed"], 200, 1)
    freed = last_cycle()["bytes_freed"]
    s.stop("head")
    s.restore("head", s.home / "newer")
    s.start("head")
    time.sleep(2)
    said = s.attempt("verify", "east:wide@one")
    return (
        False,
        f"with no gc, cycles ran and freed {freed} bytes; in the newer backup verify says {said}",
    )


main(trial)
