"""A flock that runs at west on arriving data, although the launch of its move failed."""

import os

from partitioned_sites import ALL
from sites_by_hand import Sites


def move_and_launch(sites: Sites, cap: str, fail_first: bool) -> None:
    hook, fault = sites.home / "start.sh", sites.home / "fault"
    hook.write_text(f"#!/bin/sh\ntest ! -e {fault}\n")
    hook.chmod(0o755)
    sites.site("east", {"e1": ALL})
    sites.found("west", "w1", ALL, more=["--start-hook", hook])
    sites.settle("west")
    sites.run("site", "pair", "east", "west")
    sites.load("east", "shop", {"a": os.urandom(64 << 20)})
    sites.run("link", "cap", "east", "west", cap)
    if fail_first:
        fault.touch()  # The VM does not start at the first try.
    print("move ->", str(sites.attempt("move", "east:shop", "west", "--disks-only")[1])[:200])
    fault.unlink(missing_ok=True)
    sites.run("launch", "west:shop", "--disks-only")
