"""Paired sites, and a move of `shop` from east to west that is held at its hand-over."""

import signal
import time
from itertools import combinations

from partitioned_sites import ALL, get, jobs_end, put
from verdict import SetUpFailed, need, until

WAIT = "timeout 60 sh -c 'until [ -e off ]; do sleep 0.01; done'"


def runs(s, site: str) -> bool:
    return s.run("show", f"{site}:shop")["state"] == "running"


def found_source(s, site: str = "east", node: str = "e1") -> None:
    """Its guests shut down once the file `off` exists."""
    hook = s.home / "stop-hook"
    hook.write_text(f"#!/bin/sh\ncd {s.home}\ntouch asked\n{WAIT}\n")
    hook.chmod(0o755)
    s.found(site, node, ALL, more=["--stop-hook", hook])
    s.settle(site)


def launch_shop(s) -> None:
    s.load("east", "shop", {"a": b"old".ljust(1 << 20, b".")})
    s.run("launch", "east:shop", "--disks-only")


def found(s) -> None:
    found_source(s)
    for site, node in ("west", "w1"), ("north", "n1"):
        s.site(site, {node: ALL})
        s.run("site", "pair", "east", site)
    s.run("site", "pair", "west", "north")
    launch_shop(s)


def found_with_second_link_node(s, *others: str) -> None:
    """East's letters go to w0, which has no catalog role, for as long as it answers."""
    found_source(s)
    s.found("west", "w1", ALL)
    s.join("west", "w0", "link")
    s.settle("west")
    time.sleep(3)  # It listens by now.
    for site in others:
        s.site(site, {f"{site[0]}1": ALL})
    for pair in combinations(["east", "west", *others], 2):
        s.run("site", "pair", *pair)
    launch_shop(s)


def begin_move(s, *flags: str) -> str:
    """Returns the job once it waits for its guest to shut down."""
    job = s.run("move", "east:shop", "west", "--detach", *flags)["job"]
    need(lambda: (s.home / "asked").exists(), 30, "the shutdown")
    return job


def hand_over_to_paused_west(s, nodes: tuple[str, ...] = ("w1",)) -> None:
    """East hands over only within a second of west's last answer. If it is slower, it stops its guest anew."""
    for _ in range(3):
        for node in nodes:
            s.signal(node, signal.SIGSTOP)
        (s.home / "off").touch()
        if until(lambda: s.run("show", "east:shop")["home"] == "west", 20):
            return
        (s.home / "off").unlink(), (s.home / "asked").unlink()
        for node in nodes:
            s.signal(node, signal.SIGCONT)
        need((s.home / "asked").exists, 60, "another shutdown")
    raise SetUpFailed("gave up waiting for the hand-over")


def hand_over_and_kill_east(s) -> None:
    """West runs the flock, and east has not heard so."""
    hand_over_to_paused_west(s)
    time.sleep(1)
    s.stop("e1")
    s.signal("w1", signal.SIGCONT)
    need(lambda: runs(s, "west"), 30, "the launch")


def restore_west_and_wake_link_node(s, loses_letters: bool) -> None:
    s.stop("w1")
    s.restore("w1", s.home / "backup.json")
    s.start("w1")
    need(lambda: s.run("job", "ls", "west"), 30, "the restored catalog")
    if loses_letters:
        s.stop("w0")
        s.start("w0")
    else:
        s.signal("w0", signal.SIGCONT)


def repeat_hand_over_after_late_offer(s, loses_letters: bool) -> tuple[bool, str]:
    """West takes the flock, moves it to north and is restored. Then w0 goes on, and east returns."""
    hand_over_and_kill_east(s)
    s.run("job", "wait", s.run("move", "west:shop", "north")["job"])
    restore_west_and_wake_link_node(s, loses_letters)
    s.settle("west")
    time.sleep(3)
    s.start("e1")
    if until(lambda: runs(s, "west"), 20):
        return write_at_both(s, "west", "north")
    running = [site for site in ("east", "north") if runs(s, site)]
    return running == ["north"], f"it runs at {running}"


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
    hand_over_and_kill_east(s)
    back_up("after")
    s.run("job", "wait", s.run("move", "west:shop", "north")["job"])
    s.restart_restored("w1", s.home / "backup.json")


def stays_at_north(s, restored: str) -> tuple[bool, str]:
    jobs_end(s, restored)
    if until(lambda: s.run("show", f"{restored}:shop")["state"] == "copy", 20):
        return True, f"{restored} holds only a copy"
    return write_at_both(s, restored, "north")


def write_at_both(s, *sites: str) -> tuple[bool, str]:
    for site in sites:
        put(s, f"{site}:shop", f"flushed at {site}")
    return False, f"it runs at two sites: {[get(s, f'{it}:shop') for it in sites]}"
