# Expected to fail
"""A `stop` that is refused, since a client is connected, changes nothing: a detached copy that waits for the link is still made."""

import os
import time

from partitioned_sites import connect
from sites_by_hand import main
from verdict import need


def trial(s, control):  # In the control there is no such stop.
    s.found_pair()
    s.load("east", "shop", {"a": os.urandom(48 << 20)})
    s.run("launch", "east:shop", "--disks-only")
    s.run("link", "cap", "east", "west", "1mbit")
    s.run("move", "east:shop", "west")
    s.stop("e1")
    disk = connect(s, "west:shop")
    disk.write(40 << 20, b"x" * 512)
    disk.flush()
    job = s.run("copy", "west:shop", "east", "--detach")["job"]
    time.sleep(2)
    stopped, said = (False, None) if control else s.attempt("stop", "west:shop", timeout=20)
    need(lambda: not stopped, 0, "a refusal")
    s.start("e1")
    need(lambda: s.run("link", "cap", "east", "west", "off"), 60, "the link")
    view = need(lambda: (it := s.run("job", "show", job))["ended"] and it, 90, "the copy's end")
    return view["state"] == "done", f"stop: {said}. The copy is {view['state']}: {view['error']}"


main(trial)
