"""A `stop` that is refused, since a host is paused, changes nothing: a detached copy that waits for the link is still made."""

import os
import signal
import time

from cluster import uris
from nbd import Disk
from sites_by_hand import main
from verdict import need
from waiting_copy import is_still_made


def trial(s, control):  # In the control the host is paused as long, and there is no stop.
    s.site("east", {"e1": "catalog,link,storage,host"})
    s.site("west", {"w0": "catalog,link,storage", "w1": "host", "w2": "host"})
    s.run("site", "pair", "east", "west")
    s.load("east", "shop", {vm: os.urandom(24 << 20) for vm in "ab"})
    s.run("launch", "east:shop", "--disks-only")
    s.run("link", "cap", "east", "west", "1mbit")
    s.run("move", "east:shop", "west")
    s.stop("e1")
    view = s.run("show", "west:shop")
    (host,) = (it["host"] for it in view["vms"] if it["name"] == "b")
    client = Disk(uris(view)["a", "root"])
    client.write(23 << 20, b"x" * 512)
    client.flush()
    job = s.run("copy", "west:shop", "east", "--detach")["job"]
    time.sleep(3)
    s.signal(host, signal.SIGSTOP)
    stopped, said = (False, time.sleep(28)) if control else s.attempt("stop", "west:shop")
    need(lambda: not stopped, 0, "a refusal")
    s.signal(host, signal.SIGCONT)
    return is_still_made(s, job, f"stop: {said}")


main(trial)
