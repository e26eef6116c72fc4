"""A failover does not wait again for a site that has long been silent, unless that has been back since."""

import time

from failed_over import FAILOVER, copied, run_plan, served
from partitioned_sites import jobs_end
from sites_by_hand import Sites, main
from verdict import need

PATIENCE_S = 8


def trial(s: Sites, _: bool) -> tuple[bool, str]:
    def lose_east() -> None:
        s.stop("e1")
        need(lambda: s.status("west")["cut_off_sites"], 60, "west to find east cut off")
        time.sleep(PATIENCE_S + 2)

    def time_admission() -> float:
        """Of a failover that has nothing to take, and so can be repeated."""
        began = time.monotonic()
        s.run(*FAILOVER, "--match", "bare", "--detach")
        return time.monotonic() - began

    s.found_pair()
    s.load("east", "bare", {"vm": bytes(4096)})
    copied(s, "shop")
    jobs_end(s, "east")
    need(lambda: "default/bare" in s.status("west")["unprotected_flocks"], 60, "east's list")
    lose_east()
    s.start("e1")
    need(lambda: served(s, "east:shop"), 60, "east to serve shop again")
    need(lambda: not s.status("west")["cut_off_sites"], 60, "west to hear east")
    if s.attempt(*FAILOVER, "--detach")[0]:
        return False, "a silence that has ended admits a failover"
    lose_east()
    # A stall of west's own rightly starts the silence again, so it has three chances.
    waits = [time_admission()]
    while min(waits) >= PATIENCE_S and len(waits) < 3:
        time.sleep(2 * PATIENCE_S)
        waits.append(time_admission())
    run_plan(s, *FAILOVER, "--match", "shop")
    runs = bool(served(s, "west:shop"))
    return runs and min(waits) < PATIENCE_S, f"it waited {min(waits):.1f} s, and shop runs: {runs}"


main(trial)
