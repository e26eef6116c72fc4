"""A source does not take back a flock whose onward hand-over, from a site since restored, waits at a paused link node.

In the control that node goes on before the source returns."""

import signal
import time

from held_hand_over import begin_move, found_source, hand_over_and_kill_east, launch_shop, runs
from partitioned_sites import ALL, get, put
from sites_by_hand import main
from verdict import need


def trial(s, control):
    found_source(s)
    found_source(s, "west", "w1")
    s.site("north", {"l1": ALL})
    s.run("site", "pair", "east", "west")
    s.run("site", "pair", "west", "north")
    launch_shop(s)
    s.run("site", "backup", "west", "backup.json")
    time.sleep(3)
    begin_move(s, "--when", "complete")
    hand_over_and_kill_east(s)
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
    running = [site for site in ("east", "north") if runs(s, site)]
    for site in running:
        put(s, f"{site}:shop", f"flushed at {site}")
    return len(
        running
    ) < 2, f"the sites that run it read: {[get(s, f'{it}:shop') for it in running]}"


main(trial)
