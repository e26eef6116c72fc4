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
    images = {"db": os.urandom(8 << 20)}
    s.load("east", "shop", images)
    s.status("east")
    s.stop("s2", "s4", "head"), s.start("head")
    s.signal("s1", signal.SIGCONT)
    time.sleep(610)
    damaged = until(lambda: s.status("east")["damaged"], 60, 1)
    removed = [name for name in ("s2", "s4") if s.attempt("node", "remove", "east", name)[0]]
    status = s.status("east")
    saw = f"called lost: {damaged}; removed without --force: {removed}; {status['problems']}"
    if damaged or control:
        return not damaged, saw
    if removed or status["state"] != "at_risk":
        return False, saw
    s.start("s2"), s.start("s4")
    is_mended = until(lambda: s.status("east")["healthy"], 120, 1)
    return bool(is_mended) and s.export("east:shop@one") == images, saw


main(trial)
