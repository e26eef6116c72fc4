"""A site restored from before a move does not run the flock that it had moved on, though a paused link node holds that move's first offer.

In the control that node is killed and started again, so the offer is lost."""

import signal
import time

from held_hand_over import (
    begin_move,
    found_with_second_link_node,
    repeat_hand_over_after_late_offer,
)
from partitioned_sites import jobs_end
from sites_by_hand import main


def trial(s, control):
    found_with_second_link_node(s, "north")
    s.run("copy", "east:shop@one", "west")
    jobs_end(s, "west")
    s.run("site", "backup", "west", "backup.json")
    time.sleep(1)
    s.signal("w0", signal.SIGSTOP)
    begin_move(s)  # The offer gets no answer, and east turns to w1.
    return repeat_hand_over_after_late_offer(s, control)


main(trial)
