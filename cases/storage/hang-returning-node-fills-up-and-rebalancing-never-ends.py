# Takes 13 minutes
"""A node that was given up is let back in when it returns, and the site settles.

Eight equal nodes are about seven tenths full, and nothing is written. One is off until its data has
been copied elsewhere, which begins after ten minutes. In the control it returns with an empty store.
"""

import os
import shutil
from typing import Any

from sites_by_hand import Sites, main
from verdict import need, until


def describe(status: dict[str, Any]) -> str:
    stores = [node for node in status["nodes"] if "storage" in node["roles"]]
    nodes = {it["name"]: (it["partitions"], it["stored_bytes"] >> 20) for it in stores}
    return f"rebalancing {status['rebalancing']}, partitions and MiB {nodes}, {status['problems']}"


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    def is_calm(owners: int) -> bool:
        status = sites.status("east")
        count = sum(node["partitions"] > 0 for node in status["nodes"])
        return count == owners and not status["rebalancing"]

    sites.found("east", "e1", "catalog,link")
    for number in range(1, 9):
        sites.join("east", f"s{number}", "storage", more=["--capacity", "96MiB"])
    need(lambda: is_calm(8), 90, "eight owners")
    sites.load("east", "shop", {"a": os.urandom(160 << 20)})
    (sites.home / "shop-a.raw").unlink()
    print("before:", describe(sites.settle("east")))
    sites.stop("s8")
    need(lambda: is_calm(7), 720, "s8 to be given up", pause=2)
    print("without s8:", describe(sites.status("east")))
    if control:
        shutil.rmtree(sites.home / "s8/data/store")
    sites.start("s8")
    if until(lambda: is_calm(8), 60, pause=1):
        return True, f"settled: {describe(sites.status('east'))}"
    for _ in range(3):
        sites.attempt("gc", "east")
    has_settled = bool(until(lambda: is_calm(8), 60, pause=1))
    return has_settled, f"two minutes and three cycles later: {describe(sites.status('east'))}"


main(trial)
