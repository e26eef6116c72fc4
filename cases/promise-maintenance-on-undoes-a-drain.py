# Expected to fail: see the known issues in the README.
"""`node maintenance on` for a drained node leaves it empty, or is refused. Only `off` calls a drain off."""

import os
import time

from sites_by_hand import main


def trial(s, control):
    s.site(
        "east",
        {
            "e1": "catalog,link,storage",
            "e2": "catalog,storage",
            "e3": "catalog,storage",
            "e4": "storage",
        },
    )
    s.load("east", "f", {"v": os.urandom(16 << 20)})
    s.run("node", "drain", "east", "e4", "--wait")
    if not control:
        s.attempt("node", "maintenance", "east", "e4", "on")
    time.sleep(15)
    (node,) = (node for node in s.status("east")["nodes"] if node["name"] == "e4")
    removed, reply = s.attempt("node", "remove", "east", "e4")
    saw = f"the drained node is `{node['state']}` with {node['partitions']} partitions and {node['stored_bytes']} bytes; `node remove` gives: {reply}"
    return removed and node["partitions"] == 0, saw


main(trial)
