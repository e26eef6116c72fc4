"""Three paired sites, and a move of `shop` from east to west that is held at its hand-over."""

import signal
import time

from partitioned_sites import ALL, get, jobs_end, put
from verdict import need, until

WAIT = "timeout 60 sh -c 'until [ -e off ]; do sleep 0.01; done'"


def found(s) -> None:
    hook = s.home / "stop-hook"
    hook.write_text(f"#!/bin/sh\ncd {s.home}\ntouch asked\n{WAIT}\n")
    hook.chmod(0o755)
    s.found("east", "e1", ALL, more=["--stop-hook", hook])
    s.settle("east")
    for site, node in ("west", "w1"), ("north", "n1"):
        s.site(site, {node: ALL})
        s.run("site", "pair", "east", site)
    s.run("site", "pair", "west", "north")
    s.load("east", "shop", {"a": b"old".ljust(1 << 20, b".")})
    s.run("launch", "east:shop", "--disks-only")


def begin_move(s, *flags: str) -> str:
    """Returns the job once it waits for its guest to shut down."""
    job = s.run("move", "east:shop", "west", "--detach", *flags)["job"]
    need(lambda: (s.home / "asked").exists(), 30, "the shutdown")
    return job


def hand_over_to_paused_west(s) -> None:
    s.signal("w1", signal.SIGSTOP)
    (s.home / "off").touch()
    need(lambda: s.run("show", "east:shop")["home"] == "west", 20, "the hand-over")


def restore_west_after_onward_move(s, backed_up: str) -> None:
    """East is left down, and has not heard that west took the flock, which now runs at north.

    West is `backed_up` "before", "during" or "after" east's move."""

    def back_up(now):
        if now == backed_up:
            s.run("site", "backup", "west", "backup.json")

    found(s)
    back_up("before")
    begin_move(s, "--when", "complete")
    back_up("during")
    hand_over_to_paused_west(s)
    time.sleep(1)
    s.stop("e1")
    s.signal("w1", signal.SIGCONT)
    need(lambda: s.run("show", "west:shop")["state"] == "running", 30, "the launch")
    back_up("after")
    s.run("job", "wait", s.run("move", "west:shop", "north")["job"])
    s.restart_restored("w1", s.home / "backup.json")


def stays_at_north(s, restored: str) -> tuple[bool, str]:
    jobs_end(s, restored)
    if until(lambda: s.run("show", f"{restored}:shop")["state"] == "copy", 20):
        return True, f"{restored} holds only a copy"
    for site in restored, "north":
        put(s, f"{site}:shop", f"flushed at {site}")
    return False, f"it runs at two sites: {[get(s, f'{it}:shop') for it in (restored, 'north')]}"
