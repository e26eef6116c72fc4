"""A drain is refused if the other nodes have no room, and room that a move has reserved is none.

The moved flock fits on four storage nodes and not on three. The control has no drain.
"""

import os

from sites_by_hand import Sites, main
from verdict import need, until


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    sites.found("east", "e1", "catalog,link,host")
    for number in range(1, 5):
        sites.join("east", f"s{number}", "storage", more=["--capacity", "96MiB"])
    need(lambda: sum(it["partitions"] > 0 for it in sites.settle("east")["nodes"]) == 4, 90, "four")
    sites.site("west", {"w1": "catalog,link,storage,host"})
    sites.run("site", "pair", "east", "west")
    sites.load("west", "shop", {"a": os.urandom(94 << 20)})
    sites.run("launch", "west:shop", "--disks-only")
    sites.run("link", "cap", "west", "east", "4mbit")
    job = sites.run("move", "west:shop", "east")["job"]
    drain = None if control else sites.attempt("node", "drain", "east", "s4", "--wait")[1]
    sites.run("link", "cap", "west", "east", "off")
    is_done = bool(until(lambda: sites.run("job", "show", job)["state"] == "done", 60, pause=1))
    return is_done, f"the drain: {drain}; move done: {is_done}; {sites.status('east')['problems']}"


main(trial)
