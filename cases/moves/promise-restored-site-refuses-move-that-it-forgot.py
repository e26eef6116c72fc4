"""A source does not take back a flock that has moved on, when its destination is restored from a backup of before the move.

In the control the backup is taken just after the hand-over."""

from held_hand_over import restore_west_after_onward_move, stays_at_north
from partitioned_sites import jobs_end
from sites_by_hand import main


def trial(s, control):
    restore_west_after_onward_move(s, "after" if control else "before")
    s.start("e1")
    jobs_end(s, "east", 90)
    return stays_at_north(s, "east")


main(trial)
