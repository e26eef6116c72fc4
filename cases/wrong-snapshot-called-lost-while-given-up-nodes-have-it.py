# Expected to fail: see the known issues in the README.
# Takes 12 minutes
"""A snapshot is not called lost while two nodes that are down have it, also if its third owner was only paused when it was written."""

import os
import signal
import time

from sites_by_hand import main
from verdict import until


def trial(s, control):  # In the control the third owner is not paused.
    s.site("east", {"head": "catalog,link", **{f"s{n}": "storage" for n in range(1, 6)}})
    if not control:
        s.signal("s1", signal.SIGSTOP)
    s.stop("head"), s.start("head")  # So that no write waits in a socket of that node.
    until(lambda: s.status("east"), 60)
    s.load("east", "shop", {"db": os.urandom(8 << 20)})
    s.status("east")
    s.stop("s2", "s4", "head"), s.start("head")
    s.signal("s1", signal.SIGCONT)
    time.sleep(610)
    damaged = until(lambda: s.status("east")["damaged"], 60, 1)
    removed = [name for name in ("s2", "s4") if s.attempt("node", "remove", "east", name)[0]]
    return not damaged, f"called lost: {damaged}; removed without --force: {removed}"


main(trial)
