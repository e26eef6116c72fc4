"""A move's `downtime_s` lies within the time that it took, also if the destination's link nodes' clocks differ."""

import os
import time

from partitioned_sites import ALL
from sites_by_hand import main
from stepped_clock import restart_with_clocks


def trial(s, control):  # In the control they agree.
    s.site("east", {"e1": ALL, "e2": "link"})
    s.site("west", {"w1": ALL, "w2": "link"})
    s.run("site", "pair", "east", "west")
    clocks = restart_with_clocks(s)
    s.settle("east")
    s.settle("west")
    clocks["w2"].set(0 if control else 30)
    moves = []
    for flock in (f"f{number}" for number in range(12)):
        s.load("east", flock, {"a": os.urandom(1 << 20)})
        s.run("launch", f"east:{flock}", "--disks-only")
        began = time.monotonic()
        moves.append(
            (s.run("move", f"east:{flock}", "west")["downtime_s"], time.monotonic() - began)
        )
    said = [round(said, 2) for said, _ in moves]
    is_right = all(0 <= said <= took + 1 for said, took in moves)
    return is_right, f"no move took over {max(took for _, took in moves):.1f} s; downtime_s: {said}"


main(trial)
