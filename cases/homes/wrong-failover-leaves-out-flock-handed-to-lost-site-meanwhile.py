"""A failover must not be done without a word of a flock that its own site hands to the lost one meanwhile.

East has lost its storage, and its link node still answers. A move from west is waiting for its guest to shut
down, which happens 2 s into the failover. In the control that happens just before the failover."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from failed_over import FAILOVER, served
from partitioned_sites import ALL
from sites_by_hand import Sites, main
from verdict import need, until

HOOKS = {
    "start": "touch $2.on",
    "stop": "touch $2.asked",
    "status": "[ -e $2.on ] && echo on || echo off",
}


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    options: list[object] = []
    for kind, line in HOOKS.items():
        (sites.home / kind).write_text(f"#!/bin/sh\ncd {sites.home}\n{line}\n")
        (sites.home / kind).chmod(0o755)
        options += [f"--{kind}-hook", sites.home / kind]
    sites.site("east", {"e1": "catalog,link,host", "store": "storage"})
    sites.found("west", "w1", ALL, more=options)
    sites.settle("west")
    sites.run("site", "pair", "east", "west")
    for site, flock in ("east", "mail"), ("west", "shop"):
        sites.load(site, flock, {flock: os.urandom(1 << 20)})
        sites.run("launch", f"{site}:{flock}", "--disks-only")
    sites.run("copy", "east:mail", "west")

    guest = sites.home / "shop.on"
    sites.run("move", "west:shop", "east", "--detach")
    need((sites.home / "shop.asked").exists, 60, "the shutdown to begin")
    sites.stop("store")
    need(lambda: not sites.status("east")["healthy"], 60, "east to miss its storage")
    if control:
        guest.unlink()
        need(lambda: sites.run("show", "west:shop")["home"] == "east", 30, "the hand-over")
    with ThreadPoolExecutor() as pool:
        failover = pool.submit(sites.attempt, *FAILOVER)
        time.sleep(2)
        if not control:
            guest.unlink()
        is_done, report = failover.result()
    if not isinstance(report, dict):
        return "shop" in str(report), f"the failover says: {report}"

    rows = {it["flock"]: it["state"] for it in report["flocks"]}
    if until(lambda: served(sites, "west:shop"), 30, 0.5):
        return True, f"the failover has {rows}, and shop runs at west"
    home = sites.run("show", "west:shop")["home"]
    return (
        not is_done,
        f"the failover is done with {rows}. Shop is down at west, and lives at {home}",
    )


main(trial)
