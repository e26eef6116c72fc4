# Takes 4 minutes
"""A `gc` that was given before a restore does not end the restore's reprieve, also if it waited for the catalog.

It is given, as by cron, while the catalog node is stopped for the restore. The link node that
answers it has a clock that is 30 s behind, except in the control.
The store is nine tenths full, so that cycles follow each other by themselves once one has run."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from sites_by_hand import Sites, main
from stepped_clock import Clock
from verdict import until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.found("east", "head", "catalog,link")
    s.join("east", "s1", "storage", more=["--capacity", "128MiB"])
    s.join("east", "api", "link", start=False)
    clock = Clock(s.home / "api")
    clock.set(0 if control else -30)
    s.start("api", env=clock.env)
    s.list_urls("east")
    s.settle("east")
    s.run("site", "backup", "east", "older")
    s.load("east", "shop", {"vm": os.urandom(4 << 20)})
    for number in range(64):
        store = next(it for it in s.status("east")["nodes"] if it["name"] == "s1")
        if store["free_bytes"] < store["disk_bytes"] / 9:
            break
        s.load(
            "east", f"filler{number}", {"vm": os.urandom(max(store["free_bytes"] // 4, 1 << 20))}
        )
    s.run("site", "backup", "east", "newer")

    s.nodes["head"]["roles"] = "catalog"
    s.list_urls("east")  # The client now knows only the other link node.
    s.stop("head")
    with ThreadPoolExecutor() as pool:
        order = pool.submit(s.attempt, "gc", "east")
        time.sleep(3)
        s.restore("head", s.home / "older")
        s.start("head")
        said = order.result()

    def last_cycle() -> dict[str, int]:
        return s.status("east")["collection"]["last"] or {}

    if until(last_cycle, 10, 1):
        until(lambda: last_cycle()["bytes_freed"], 200, 1)
    s.stop("head")
    s.restore("head", s.home / "newer")
    s.start("head")
    is_whole = until(lambda: s.run("verify", "east:shop@one")["ok"], 15, 1)
    found = s.attempt("verify", "east:shop@one")[1]
    return bool(is_whole), f"the order ended with {said}; in the newer backup verify says {found}"


main(trial)
