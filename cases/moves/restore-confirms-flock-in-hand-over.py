"""A flock whose hand-over is cut short by its destination's restore can be launched at its source, once the paired sites have answered.

In the control the hand-over is refused, and it is the source that is restored."""

import signal

from held_hand_over import begin_move, found, hand_over_to_paused_west
from partitioned_sites import get, jobs_end
from sites_by_hand import main
from verdict import until


def trial(s, control):
    home, other = "east", "west"
    restored, node = ("east", "e1") if control else ("west", "w1")
    found(s)
    begin_move(s)
    s.run("site", "backup", "west", "west.json")
    if control:
        s.run("node", "maintenance", "west", "w1", "on")
    hand_over_to_paused_west(s)
    s.run("site", "backup", "east", "east.json")
    s.stop(node)
    s.signal("w1", signal.SIGCONT)
    s.restart_restored(node, s.home / f"{restored}.json")
    for site in other, home:
        jobs_end(s, site, 90)
    if not until(lambda: s.run("launch", f"{home}:shop", "--disks-only"), 30, 1):
        return False, f"{home} does not launch it"
    seen = get(s, f"{home}:shop"), s.attempt("launch", f"{other}:shop", "--disks-only")[0]
    return seen == ("old", False), f"what {home} reads, and whether {other} launches it: {seen}"


main(trial)
