"""A restored site does not start a flock that it has moved on, when the source repeats a hand-over whose answer it missed.

In the control the backup is taken just after the hand-over."""

from held_hand_over import restore_west_after_onward_move, stays_at_north
from partitioned_sites import jobs_end
from sites_by_hand import main


def trial(s, control):
    restore_west_after_onward_move(s, "after" if control else "during")
    s.start("e1")
    jobs_end(s, "east", 90)
    return stays_at_north(s, "west")


main(trial)
