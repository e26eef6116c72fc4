# Expected to fail: see the README's known issues.
"""A project's lock lasts its length through a restore, also one of a newer backup after an older.

The control restores the older backup both times."""

import os
import time

from sites_by_hand import main
from verdict import SetUpFailed, need

LOCK_S = 20


def trial(s, control):
    s.site("east", {"e1": "catalog,link,storage"})
    for flock in "f", "other":
        s.load("east", flock, {"vm": os.urandom(1 << 20)})
    s.run("lock", "east:other@one", "--until", "1h")  # Any lock starts the site's lock clock.
    s.run("site", "backup", "east", "older")
    time.sleep(LOCK_S + 6)
    s.run("site", "backup", "east", "newer")

    def restore(backup):
        s.restart_restored("e1", s.home / backup)
        need(lambda: all(it["ended"] for it in s.run("job", "ls", "east")["jobs"]), 60, "the jobs")

    restore("older")
    began = time.monotonic()
    s.run("project", "set", "east", "default", "--lock", f"{LOCK_S}s")
    need(lambda: "policy" in (s.home / "e1/node/locks.json").read_text(), 10, "the node's note")
    promised = s.run("ls", "east:f")["snapshots"][0]["locked_until"]
    restore("older" if control else "newer")
    is_deleted, said = s.attempt("rm", "east:f@one", "--yes")
    if (passed := time.monotonic() - began) >= LOCK_S:
        raise SetUpFailed("the restore outlasted the lock")
    return (
        not is_deleted,
        f"{passed:.0f} s into a lock of {LOCK_S} s, until {promised}, rm says {said}",
    )


main(trial)
