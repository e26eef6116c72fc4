"""Collects at a site that has a rack down and a stalled copy coming in."""

import os
import time

from verdict import until


def trial(racks, s, control):
    """`racks` has a letter for each storage node, and rack a goes down. The control starts no copy."""
    s.site("east", {"e": "catalog,link,storage"})
    s.found("west", "w", "catalog,link")
    for n, rack in enumerate(racks, 1):
        s.join("west", f"s{n}", "storage", more=["--rack", rack])
    s.settle("west")
    s.run("site", "pair", "east", "west")
    s.load("east", "f", {f"vm{n}": os.urandom(8 << 20) for n in range(8)})
    s.load("west", "gone", {"vm": os.urandom(16 << 20)})
    s.settle("west")
    s.run("rm", "west:gone", "--yes")
    s.run("link", "cap", "east", "west", "100kbit")
    if not control:
        s.run("copy", "east:f@one", "west", "--detach")
        until(lambda: s.run("job", "ls", "west")["jobs"], 20, pause=0.05)
        s.stop("e")  # To the destination this is a cut link.
    s.stop(*(f"s{n}" for n, rack in enumerate(racks, 1) if rack == "a"))
    time.sleep(6)
    freed, errors = 0, []
    for _ in range(3):
        ok, out = s.attempt("gc", "west", timeout=150)
        freed, errors = freed + (out["bytes_freed"] if ok else 0), errors + [out] * (not ok)
        if errors:
            break
    return freed >= 16 << 20, f"cycles freed {freed} bytes, and {len(errors)} failed {errors[-1:]}"
