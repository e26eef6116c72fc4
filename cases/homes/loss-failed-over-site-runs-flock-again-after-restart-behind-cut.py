"""A site that was really down during a failover does not run the flock again when it comes back before its link does.

So the operator's word was true when it was given. In the control the link is back first, and east is given
time to hear of the failover."""

from contextlib import suppress

from chained_sites import chain
from failed_over import FAILOVER, copied, run_plan, served
from nbd import NbdError
from partitioned_sites import PartitionedSites, get, jobs_end, main, put
from verdict import need, until


def trial(s: PartitionedSites, control: bool) -> tuple[bool, str]:
    def confirms() -> bool:
        with suppress(NbdError, OSError):
            if served(s, "east:shop"):
                put(s, "east:shop", "written at east")
                return True
        return False

    chain(s, "east", "west")
    copied(s, "shop")
    jobs_end(s, "east")
    s.stop("east1")
    if not control:
        s.cut_link()
    need(lambda: run_plan(s, *FAILOVER)["state"] == "done", 0, "the failover")
    put(s, "west:shop", "written at west")
    s.start("east1")
    need(lambda: s.run("ls", "east"), 60, "east")
    until(lambda: s.run("show", "east:shop")["state"] == "copy", 20)
    s.attempt("launch", "east:shop", "--disks-only", timeout=30)
    is_second = bool(until(confirms, 10, 1))
    return not is_second, f"west has '{get(s, 'west:shop')}', and east confirms writes: {is_second}"


main(trial)
