# Takes 3 minutes
"""With one node down, collection works beside a stalled copy, also if a full node has restarted since it filled.

In the control another node restarts."""

import time

from full_and_dead import fill_s2, node, stall_copy_and_kill_s4
from sites_by_hand import main


def trial(s, control):
    fill_s2(s)
    name = "s3" if control else "s2"
    s.stop(name), s.start(name)
    time.sleep(30)
    stall_copy_and_kill_s4(s)
    worked, said = s.attempt("gc", "west", timeout=150)
    return worked, f"s2 is catching up: {node(s, 's2')['catching_up']}; gc: {said}"


main(trial)
