"""Deleting a flock gives its space back, also if a copy of it was under way to a site that never returns, and is unpaired."""

import os

from sites_by_hand import main
from verdict import until, wait_for


def trial(s, control):
    s.site("east", {"e1": "catalog,link,storage,host"})
    s.site("west", {"w1": "catalog,link,storage,host"})
    s.run("site", "pair", "east", "west")
    s.load("east", "shop", {"db": os.urandom(16 << 20)})
    s.run("link", "cap", "east", "west", "100kbit")
    job = s.run("copy", "east:shop", "west", "--detach")["job"]
    wait_for("the offer", lambda: s.run("job", "show", job)["offered"])
    if not control:
        s.stop("w1")
    s.run("job", "cancel", job)
    s.run("rm", "east:shop", "--yes")
    if not control:
        s.run("site", "unpair", "east", "west", "--force")

    def stored():
        s.run("gc", "east")
        return s.status("east")["stored_bytes"]

    return bool(until(lambda: stored() < 1 << 20, 20, 1)), f"east stores {stored()} bytes"


main(trial)
