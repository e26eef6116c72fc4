# Expected to fail: see the README's known issues.
"""A failover leaves off a guest that had powered itself off long before, as a move does."""

import time

from failed_over import FAILOVER, run_plan
from partitioned_sites import ALL
from sites_by_hand import main
from verdict import need, until

HOOKS = {"start": "touch {}", "stop": "rm -f {}", "status": "[ -e {} ] && echo on || echo off"}


def trial(sites, control):  # In the control an operator stops it.
    for site in "east", "west":
        options = []
        for kind, line in HOOKS.items():
            hook = sites.home / f"{site}-{kind}"
            hook.write_text("#!/bin/sh\n" + line.format(f"{sites.home}/{site}-$2.on") + "\n")
            hook.chmod(0o755)
            options += [f"--{kind}-hook", hook]
        sites.found(site, f"{site}1", ALL, more=options)
        sites.settle(site)
    sites.run("site", "pair", "east", "west")
    sites.load("east", "shop", {vm: b"x" * (1 << 20) for vm in ("db", "batch")})
    sites.run("launch", "east:shop", "--disks-only")
    sites.run("copy", "east:shop", "west")
    need((sites.home / "east-batch.on").exists, 30, "the start")
    (sites.home / "east-batch.on").unlink()
    if control:
        sites.run("stop", "east:shop", "--vm", "batch")
    until(lambda: sites.run("show", "west:shop")["at_home"]["running_vms"] == ["db"], 30, 1)
    sites.stop("east1")
    run_plan(sites, *FAILOVER, "--even-if-up")
    time.sleep(1)
    started = sorted(file.stem for file in sites.home.glob("west-*.on"))
    return started == ["west-db"], f"the failover started {started}"


main(trial)
