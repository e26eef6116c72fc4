"""A `gc` that was given before a restore does not count as the first one after it, though its client tries again.

The storage node is paused, so that the command is still waiting when the catalog stops. The control gives no `gc`."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

from sites_by_hand import main
from verdict import need


def trial(s, control):
    s.site("east", {"head": "catalog,link,storage", "s1": "storage"})
    s.run("site", "backup", "east", "backup")
    s.load("east", "newer", {"vm": os.urandom(1 << 20)})
    with ThreadPoolExecutor() as pool:
        s.signal("s1", signal.SIGSTOP)
        command = pool.submit(s.attempt, "ls" if control else "gc", "east")
        need(lambda: control or "/v1/gc" in str(s.records("east", "now")), 30, "its audit entry")
        s.stop("head")
        s.signal("s1", signal.SIGCONT)
        s.restore("head", s.home / "backup")
        s.start("head")
        said = command.result()
    is_kept = "reprieve" in need(lambda: s.records("east", "now"), 60, "the catalog")["tables"]
    return is_kept, f"the restored site still awaits its first gc: {is_kept}; the command: {said}"


main(trial)
