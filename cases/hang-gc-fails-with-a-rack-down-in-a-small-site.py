# Expected to fail: see the known issues in the README.
"""With one rack down, collection goes on beside a stalled copy also if the other racks have only one node each."""

import os

from sites_by_hand import main
from verdict import need

RACKS = {"s1": "a", "s2": "a", "s3": "b", "s4": "c", "s5": "d"}


def trial(s, control):  # The control starts no copy.
    s.site("east", {"e": "catalog,link,storage"})
    s.found("west", "w", "catalog,link")
    for name, rack in RACKS.items():
        s.join("west", name, "storage", more=["--rack", rack])
    s.settle("west")
    s.run("site", "pair", "east", "west")
    s.load("east", "f", {f"vm{n}": os.urandom(8 << 20) for n in range(8)})
    s.run("link", "cap", "east", "west", "100kbit")
    if not control:
        s.run("copy", "east:f@one", "west", "--detach")
        need(lambda: s.run("job", "ls", "west")["jobs"], 20, "the copy", pause=0.05)
        s.stop("e")
    s.stop("s1", "s2")
    need(lambda: sum(not n["up"] for n in s.status("west")["nodes"]) == 2, 30, "the rack's fall")
    return s.attempt("gc", "west", timeout=150)


main(trial)
