"""A copy that was under way when its source was upgraded can be cancelled while its destination runs 0.6.0."""

import os
import time

from cluster import binary, old_release
from sites_by_hand import main
from verdict import need


def trial(s, control):  # In the control both sites are upgraded.
    s.found_pair()
    s.load("east", "shop", {"a": os.urandom(32 << 20)})
    s.run("link", "cap", "east", "west", "1mbit")
    job = s.run("copy", "east:shop@one", "west", "--detach")["job"]
    need(lambda: s.run("job", "show", job)["link_bytes"], 60, "data to cross")
    s.program = binary()
    for name in ["e1", *["w1"] * control]:
        s.stop(name)
        s.start(name)
    need(lambda: s.status("east") and s.status("west"), 60, "the restart")
    time.sleep(5)
    began = time.monotonic()
    worked, said = s.attempt("job", "cancel", job, timeout=180)
    took = time.monotonic() - began
    ends = [s.run("job", "ls", site)["jobs"][0]["state"] for site in ("east", "west")]
    return ends == [
        "cancelled"
    ] * 2, f"cancel took {took:.0f} s: {worked or said}; the sites: {ends}"


main(trial, old_release("06ac382"))
