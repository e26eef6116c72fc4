# Expected to fail: see the known issues in the README.
"""A link node that was given a new address by repeating `node join` serves the API there after its restart."""

import sys
import time

from sites_by_hand import main
from verdict import until

ADD_ROLE = "--add-role" in sys.argv


def trial(s, control):
    s.site("east", {"e1": "catalog,storage,link", "l1": "storage" if ADD_ROLE else "link"})
    node = s.nodes["l1"]
    if ADD_ROLE:
        node["roles"] = "storage,link"
    elif not control:
        node["address"] = f"{s.net}.99:{s.port}"
    s.rejoin("l1")
    time.sleep(3)
    s.stop("l1", how=15)
    s.start("l1")
    s.nodes["e1"]["roles"] = (
        "catalog,storage"  # Only so that the client's list of URLs has l1 alone.
    )
    s.list_urls("east")
    if until(lambda: s.run("status", "east", timeout=10), 15):
        return True, "l1 answers at its address"
    return False, f"15 s after the restart: {s.attempt('status', 'east')[1]}"


main(trial)
