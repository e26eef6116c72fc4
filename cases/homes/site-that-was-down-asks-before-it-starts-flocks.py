"""A site that comes back from a long outage behind a cut starts only the flocks that have no copy elsewhere.

`launch` and `status` print the command that starts the rest, and no write is lost. In the control the link comes back
instead, and no command is needed."""

import time
from contextlib import suppress

from chained_sites import chain
from failed_over import copied
from nbd import NbdError
from partitioned_sites import PartitionedSites, get, jobs_end, main, put
from verdict import Refused, need, until

WAY_OUT = "site resume east --force"


def trial(s: PartitionedSites, control: bool) -> tuple[bool, str]:
    def reads(flock: str) -> bool:
        with suppress(NbdError, OSError, Refused, TypeError):
            return get(s, f"east:{flock}") == flock
        return False

    chain(s, "east", "west")
    copied(s, "shop")
    copied(s, "stopped", launch=False)
    s.load("east", "local", {"vm": bytes(1 << 20)})
    s.run("launch", "east:local", "--disks-only")
    for flock in "shop", "local":
        put(s, f"east:{flock}", flock)
    jobs_end(s, "east")
    s.stop("east1")
    s.cut_link()
    time.sleep(8)  # As long as a failover waits.
    s.start("east1")
    need(lambda: s.run("ls", "east"), 60, "east")
    if not until(lambda: reads("local"), 30):
        return False, "the flock with no copy is not served"
    is_launched, said = s.attempt("launch", "east:stopped", "--disks-only")
    if is_launched or WAY_OUT not in str(said) or reads("shop"):
        return False, f"shop is served: {reads('shop')}, and the launch said: {said}"
    if not until(lambda: WAY_OUT in str(s.status("east")["problems"]), 60):
        return False, f"status says {s.status('east')['problems']}"
    if s.attempt("site", "resume", "east")[0]:
        return False, "the site was resumed without --force"
    if control:
        s.heal()
    else:
        s.run(*WAY_OUT.split())
    if not until(lambda: reads("shop"), 60):
        return False, "the flock with a copy is still not served"
    is_launched, said = s.attempt("launch", "east:stopped", "--disks-only")
    return is_launched, f"the launch said: {said}"


main(trial)
