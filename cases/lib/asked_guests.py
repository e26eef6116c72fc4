"""Flocks on host `h1` of site `east`, whose stop hook notes which of them it was run for."""

import os
from concurrent.futures import ThreadPoolExecutor

from sites_by_hand import Sites


def launch(sites: Sites, flocks: list[str]) -> None:
    hook = sites.home / "stop"
    hook.write_text(f"#!/bin/sh\ntouch {sites.home}/${{1#*/}}.asked\n")
    hook.chmod(0o755)
    sites.join("east", "h1", "host", more=["--stop-hook", hook])
    sites.settle("east")
    for flock in flocks:
        sites.load("east", flock, {"db": os.urandom(1 << 16)})
        sites.run("launch", f"east:{flock}", "--disks-only")


def judge_forced(sites: Sites, commands: dict[str, tuple[str, ...]]) -> tuple[bool, str]:
    """Runs each flock's command, all at once, with `--force --timeout`."""

    def run(flock):
        verb, *rest = commands[flock]
        sites.run(verb, f"east:{flock}", *rest, "--force", "--timeout", "60s", timeout=150)

    with ThreadPoolExecutor(len(commands)) as pool:
        list(pool.map(run, commands))
    unasked = [flock for flock in commands if not (sites.home / f"{flock}.asked").exists()]
    return not unasked, f"{len(unasked)} of {len(commands)} were forced off unasked: {unasked}"
