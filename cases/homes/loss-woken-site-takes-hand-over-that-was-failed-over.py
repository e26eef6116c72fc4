"""East hands a flock to west, which is frozen before it reads the letter. East fails west over and runs the flock again.
West wakes behind a cut link. It has been down, and no guest of the flock ever ran there, so it must not start one.

The link node that has the letter wakes last. In the control that is killed and started, and so has lost the letter."""

import signal

from failed_over import run_plan, served
from held_hand_over import begin_move, found_with_second_link_node, hand_over_to_paused_west
from partitioned_sites import connect, main
from verdict import need, until


def trial(s, control):
    found_with_second_link_node(s)
    begin_move(s)
    hand_over_to_paused_west(s, ("w0", "w1"))
    run_plan(s, "site", "failover", "west", "east", "--force")
    need(lambda: served(s, "east:shop"), 60, "east to run it")

    s.cut(["e1"], ["w0", "w1"])
    s.stop("w1")
    s.start("w1")
    need(lambda: "has been down" in str(s.status("west")["problems"]), 120, "west to notice", 0.5)
    if control:
        s.stop("w0")
        s.start("w0")
    else:
        s.signal("w0", signal.SIGCONT)
    if not until(lambda: served(s, "west:shop"), 15):
        return True, f"west takes {s.run('show', 'west:shop')['home']} for its home, and waits"
    east, west = connect(s, "east:shop"), connect(s, "west:shop")
    for disk in east, west, east:
        disk.write(0, bytes(4096))
        disk.flush()
    return False, "both confirm writes"


main(trial)
