"""A nearly full site with two backups, whose older one is restored while a command waits for the catalog."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from sites_by_hand import Sites
from verdict import until


def fill_between_backups(s: Sites) -> None:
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


def newer_backup_outlasts(s: Sites, command: str) -> tuple[bool, str]:
    s.stop("head")
    with ThreadPoolExecutor() as pool:
        order = pool.submit(s.attempt, command, "east")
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
