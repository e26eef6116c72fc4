"""A restored site does not start a flock that it has moved on, when the source repeats a hand-over whose answer it missed.

In the control the backup is taken just after the hand-over."""

import signal
import time

from held_hand_over import begin_move, hand_over_to_paused_west, stays_at_north
from partitioned_sites import jobs_end
from sites_by_hand import main
from verdict import need


def trial(s, control):
    begin_move(s, "--when", "complete")
    s.run("site", "backup", "west", "backup.json")
    hand_over_to_paused_west(s)
    time.sleep(1)
    s.stop("e1")
    s.signal("w1", signal.SIGCONT)
    need(lambda: s.run("show", "west:shop")["state"] == "running", 30, "the launch")
    if control:
        s.run("site", "backup", "west", "backup.json")
    s.run("job", "wait", s.run("move", "west:shop", "north")["job"])
    s.restart_restored("w1", s.home / "backup.json")
    s.start("e1")
    jobs_end(s, "east", 90)
    return stays_at_north(s, "west")


main(trial)
