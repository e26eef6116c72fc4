# Takes 2 minutes
"""With one node down, collection frees a full node beside a stalled copy, also if some node has restarted since it filled.

In the control no node restarts."""

import os
import time

from sites_by_hand import main
from verdict import need


def free_bytes(s, name):
    return next(node["free_bytes"] for node in s.status("west")["nodes"] if node["name"] == name)


def trial(s, control):
    s.site("east", {"e": "catalog,link,storage"})
    s.found("west", "w", "catalog,link")
    for n in range(1, 6):
        s.join("west", f"s{n}", "storage", more=["--capacity", "32MiB"] if n == 2 else [])
    s.settle("west")
    s.run("site", "pair", "east", "west")
    s.load("east", "f", {f"vm{n}": os.urandom(4 << 20) for n in range(8)})
    s.load("west", "gone", {"vm": os.urandom(16 << 20)})
    s.settle("west")
    s.load("west", "big", {"vm": os.urandom(48 << 20)})
    # It refuses batches that do not fit, so it need not fill to the last chunk.
    need(lambda: free_bytes(s, "s2") < 8 << 20, 30, "s2 to fill")
    if not control:
        s.stop("s3"), s.start("s3")
    time.sleep(30)
    nodes = s.status("west")["nodes"]
    need(lambda: all(n["up"] and not n["catching_up"] for n in nodes), 0, "s3 to catch up")
    s.run("rm", "west:gone", "--yes")
    s.run("link", "cap", "east", "west", "100kbit")
    s.run("copy", "east:f@one", "west", "--detach")
    need(lambda: s.run("job", "ls", "west")["jobs"], 20, "the offer", pause=0.05)
    s.stop("e", "s4")  # To the destination the first is a cut link.
    time.sleep(6)
    cycles = [s.attempt("gc", "west", timeout=100) for _ in range(4)]
    freed = sum(said["bytes_freed"] for worked, said in cycles if worked)
    errors = [said for worked, said in cycles if not worked]
    return freed >= 16 << 20, f"cycles freed {freed} bytes, and {len(errors)} failed {errors[-1:]}"


main(trial)
