"""With two sites, a restored one does not run a flock that has gone back, though a paused link node holds the old move's letters.

That node is paused just before the hand-over, so it holds the last offer and the hand-over. In the control it is
killed and started again, so they are lost."""

import signal
import time

from held_hand_over import (
    begin_move,
    found_with_second_link_node,
    restore_west_and_wake_link_node,
    runs,
    write_at_both,
)
from partitioned_sites import get, jobs_end, put
from sites_by_hand import main
from verdict import need, until


def trial(s, control):
    found_with_second_link_node(s)
    begin_move(s, "--when", "complete")
    s.run("site", "backup", "west", "backup.json")
    # East repeats its offer twice a second, and hands over if one was answered in the last second.
    time.sleep(((s.home / "asked").stat().st_mtime + 0.3 - time.time()) % 0.5)
    s.signal("w0", signal.SIGSTOP)
    time.sleep(0.3)
    (s.home / "off").touch()
    need(lambda: runs(s, "west"), 90, "the launch by way of w1")
    jobs_end(s, "east")
    s.run("job", "wait", s.run("move", "west:shop", "east")["job"])
    put(s, "east:shop", "flushed at east")
    time.sleep(2)
    restore_west_and_wake_link_node(s, control)
    if until(lambda: runs(s, "west"), 20):
        return write_at_both(s, "east", "west")
    s.run("job", "wait", s.run("move", "east:shop", "west")["job"])
    read = get(s, "west:shop")
    return read.startswith("flushed at east"), f"after a new move, west reads {read!r}"


main(trial)
