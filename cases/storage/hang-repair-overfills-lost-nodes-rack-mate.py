# Takes 2 minutes
"""A lost node's copies are made again if the site has room, and a small rack is not overfilled.

Six equal nodes in three racks are six tenths full, and one is lost. The control has no racks.
"""

import os

from sites_by_hand import Sites, main
from verdict import need, until


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    def is_calm(owners: int) -> bool:
        status = sites.status("east")
        count = sum(node["partitions"] > 0 for node in status["nodes"])
        return count == owners and status["healthy"] and not status["rebalancing"]

    sites.found("east", "e1", "catalog,link")
    for number in range(1, 7):
        rack = [] if control else ["--rack", f"r{number % 3}"]
        sites.join("east", f"s{number}", "storage", more=["--capacity", "96MiB", *rack])
    need(lambda: is_calm(6), 90, "six owners")
    sites.load("east", "shop", {"a": os.urandom(100 << 20)})
    need(lambda: is_calm(6), 90, "three copies")
    sites.stop("s6")
    sites.run("node", "remove", "east", "s6", "--force")
    has_settled = bool(until(lambda: is_calm(5), 90, pause=1))
    status, found = sites.status("east"), sites.run("verify", "east:shop@one")
    free = {it["name"]: it["free_bytes"] >> 20 for it in status["nodes"] if it["partitions"]}
    return has_settled and found["copies_min"] == 3, (
        f"chunks by their copies {found['copies']}, MiB free {free}, "
        f"rebalancing {status['rebalancing']}: {status['problems']}"
    )


main(trial)
