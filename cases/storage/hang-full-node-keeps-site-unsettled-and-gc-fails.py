# Takes 2 minutes
"""With one node down, collection frees a full node beside a stalled copy, also if some node has restarted since it filled.

In the control no node restarts."""

import time

from full_and_dead import fill_s2, stall_copy_and_kill_s4
from sites_by_hand import main
from verdict import need


def trial(s, control):
    fill_s2(s)
    if not control:
        s.stop("s3"), s.start("s3")
    time.sleep(30)
    nodes = s.status("west")["nodes"]
    need(lambda: all(n["up"] and not n["catching_up"] for n in nodes), 0, "s3 to catch up")
    stall_copy_and_kill_s4(s)
    cycles = [s.attempt("gc", "west", timeout=100) for _ in range(4)]
    freed = sum(said["bytes_freed"] for worked, said in cycles if worked)
    errors = [said for worked, said in cycles if not worked]
    return freed >= 16 << 20, f"cycles freed {freed} bytes, and {len(errors)} failed {errors[-1:]}"


main(trial)
