"""A site asks before it serves a flock after any restart, however short.

East is really down when the operator gives the word. It is back behind a cut link at once, so west finds the same
silence and takes the flock. In the control east stays down until the failover is done."""

import time
from concurrent.futures import ThreadPoolExecutor

from failed_over import FAILOVER, confirms, copied, run_plan
from partitioned_sites import PartitionedSites, jobs_end, main
from verdict import need, until


def trial(s: PartitionedSites, control: bool) -> tuple[bool, str]:
    s.found_pair()
    copied(s, "shop")
    jobs_end(s, "east")
    s.cut_link()
    s.stop("e1")
    with ThreadPoolExecutor() as pool:
        failover = pool.submit(run_plan, s, *FAILOVER)
        if not control:
            time.sleep(1)  # The word has been given by now.
            s.start("e1")
        need(lambda: failover.result()["state"] == "done", 0, "the failover")
    need(lambda: confirms(s, "west"), 60, "west to serve the flock")
    if control:
        s.start("e1")
    need(lambda: s.run("ls", "east"), 60, "east")
    if until(lambda: confirms(s, "east"), 15, 1):
        return False, "both sites confirm writes"
    s.heal()
    is_fenced = until(lambda: s.run("show", "east:shop")["state"] == "copy", 60)
    return bool(is_fenced), f"east waited, and has given way: {bool(is_fenced)}"


main(trial)
