"""A site follows changes to its partner's link nodes by itself, also if it was down while that moved to a new machine.

In the control it is down only after the new machine has joined."""

import os

from sites_by_hand import Sites, main
from verdict import need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.found("east", "e1", "catalog,link")
    s.site("west", {"w1": "catalog,link,storage"})
    s.run("site", "pair", "east", "west")
    if not control:
        s.stop("w1")
    s.join("east", "e2", "catalog,link,storage")
    s.list_urls("east")
    s.settle("east")
    s.run("node", "drain", "east", "e1", "--wait")
    s.run("node", "remove", "east", "e1")
    need(lambda: s.exit_status("e1"), 60, "e1 to leave")
    s.nodes["e1"]["roles"] = ""
    s.list_urls("east")
    s.stop("w1")
    s.start("w1")
    need(lambda: s.status("west"), 60, "west")
    s.load("east", "f", {"vm": os.urandom(1 << 20)})
    if until(lambda: s.run("copy", "east:f@one", "west"), 70, 2):
        return True, "the copy works"
    works, said = s.attempt("copy", "east:f@one", "west", timeout=60)
    return works, f"the copy says {said!s:.300}"


main(trial)
