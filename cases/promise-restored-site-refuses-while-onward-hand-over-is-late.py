"""A source does not take back a flock whose onward hand-over, from a site since restored, waits at a paused link node.

In the control that node goes on before the source returns."""

import signal
import time

from held_hand_over import WAIT, begin_move, hand_over_to_paused_west
from partitioned_sites import ALL, get, put
from sites_by_hand import main
from verdict import need


def trial(s, control):
    def runs(site):
        return s.run("show", f"{site}:shop")["state"] == "running"

    hook = s.home / "stop-hook"
    hook.write_text(f"#!/bin/sh\ncd {s.home}\ntouch asked\n{WAIT}\n")
    hook.chmod(0o755)
    for site, node in ("east", "e1"), ("west", "w1"):
        s.found(site, node, ALL, more=["--stop-hook", hook])
        s.settle(site)
    s.site("north", {"l1": ALL})
    s.run("site", "pair", "east", "west")
    s.run("site", "pair", "west", "north")
    s.load("east", "shop", {"a": b"old".ljust(1 << 20, b".")})
    s.run("launch", "east:shop", "--disks-only")
    s.run("site", "backup", "west", "backup.json")
    time.sleep(3)
    begin_move(s, "--when", "complete")
    hand_over_to_paused_west(s)
    time.sleep(1)
    s.stop("e1")
    s.signal("w1", signal.SIGCONT)
    need(lambda: runs("west"), 30, "the launch")
    (s.home / "off").unlink(), (s.home / "asked").unlink()
    s.run("move", "west:shop", "north", "--detach", "--when", "complete")
    need((s.home / "asked").exists, 60, "the shutdown at west")
    s.signal("l1", signal.SIGSTOP)
    (s.home / "off").touch()
    need(lambda: s.run("show", "west:shop")["home"] == "north", 20, "the onward hand-over")
    time.sleep(1)
    s.restart_restored("w1", s.home / "backup.json")
    if control:
        s.signal("l1", signal.SIGCONT)
        need(lambda: runs("north"), 20, "the launch at north")
    s.start("e1")
    time.sleep(15)
    s.signal("l1", signal.SIGCONT)
    time.sleep(20)
    running = [site for site in ("east", "north") if runs(site)]
    for site in running:
        put(s, f"{site}:shop", f"flushed at {site}")
    return len(
        running
    ) < 2, f"the sites that run it read: {[get(s, f'{it}:shop') for it in running]}"


main(trial)
