"""A restored site does not run a flock that it had moved on, though a paused link node of its own still holds an old offer.

In the control that node is killed and started again, so the offer is lost."""

import signal
import time

import held_hand_over as held
from sites_by_hand import main


def trial(s, control):
    held.found_with_second_link_node(s, "north")
    held.begin_move(s, "--when", "complete")
    s.run("site", "backup", "west", "backup.json")
    s.signal("w0", signal.SIGSTOP)
    time.sleep(12)  # East repeats its offer twice a second, and turns to w1.
    return held.repeat_hand_over_after_late_offer(s, control)


main(trial)
