"""A site of two refuses a snapshot while the node that keeps its log's copy is paused, and takes one once that is removed.

In the control that node runs."""

import os
import signal

from sites_by_hand import Sites, main
from verdict import until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.site("east", {"e1": "catalog,link,storage", "e2": "storage"})
    s.load("east", "shop", {"vm": os.urandom(1 << 20)})
    s.settle("east")
    if not control:
        s.signal("e2", signal.SIGSTOP)
    is_saved, said = s.attempt("snapshot", "east:shop@two", timeout=120)
    names = [it["name"] for it in s.run("show", "east:shop")["snapshots"]]
    if control or is_saved or "two" in names:
        return is_saved and control, f"the flock has {names}; the command said: {said}"
    s.stop("e2")
    s.run("node", "remove", "east", "e2", "--force")
    is_saved = bool(until(lambda: s.run("snapshot", "east:shop@three"), 60, 1))
    return is_saved, f"a snapshot is saved after the removal: {is_saved}"


main(trial)
