# Takes 3 minutes
"""A site that has grown since its backup gets through steps 4 to 6 of a restore, before any `gc`.

It went from three storage nodes to six, which are seven tenths full. The control's are twice as large.
"""

import os
import time

from sites_by_hand import Sites, main
from verdict import Refused, need, until

OLD, NEW = ["s1", "s2", "s3"], ["s4", "s5", "s6"]


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    def is_calm(owners: int) -> bool:
        status = sites.status("east")
        count = sum(node["partitions"] > 0 for node in status["nodes"])
        return count == owners and status["healthy"] and not status["rebalancing"]

    options = ["--capacity", "192MiB" if control else "96MiB"]
    sites.found("east", "e1", "catalog,link")
    for name in OLD:
        sites.join("east", name, "storage", more=options)
    need(lambda: is_calm(3), 90, "three owners")
    image = os.urandom(60 << 20)
    sites.load("east", "shop", {"a": image})
    sites.run("site", "backup", "east", sites.home / "backup")
    for name in NEW:
        sites.join("east", name, "storage", more=options)
    need(lambda: is_calm(6), 90, "six owners")
    need(
        lambda: all(it["disk_bytes"] < 45 << 20 for it in sites.status("east")["nodes"]),
        60,
        "the old nodes to free what has moved",
    )
    sites.load("east", "later", {"a": os.urandom(60 << 20)})
    need(lambda: is_calm(6) and sites.status("east")["state"] == "ok", 90, "three copies")

    sites.stop("e1")
    sites.restore("e1", sites.home / "backup")
    sites.start("e1")
    token = need(lambda: sites.token("east"), 60, "the restored catalog")
    for name in NEW:
        sites.rejoin(name, token)
        time.sleep(6)  # As an operator goes from one machine to the next.
    has_settled = bool(until(lambda: is_calm(6), 120, pause=1))
    try:
        is_whole, read = sites.export("east:shop@one", timeout=200) == {"a": image}, "done"
    except Refused as error:
        is_whole, read = False, str(error)
    status = sites.status("east")
    return has_settled and is_whole, (
        f"{status['state']}, rebalancing {status['rebalancing']}: {status['problems']}; "
        f"export of the backup's snapshot: {read}"
    )


main(trial)
