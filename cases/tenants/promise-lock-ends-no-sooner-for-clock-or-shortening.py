"""A lock lasts its time though it is lifted and the clocks jump 20 days ahead, and then ends. None passes the maximum. Needs cc.

In the control the clocks stay right."""

import os
import time

from sites_by_hand import main
from stepped_clock import restart_with_clocks
from verdict import until

LOCK_S = 10


def trial(s, control):
    def are_deleted():
        for site in {"east", "west"} - {*lasted}:
            if s.attempt("rm", f"{site}:shop@one", "--yes")[0]:
                lasted[site] = time.monotonic() - began
        return len(lasted) == 2

    s.found_pair()
    clocks = restart_with_clocks(s)
    for site in "east", "west":
        s.settle(site)
        s.load(site, "shop", {"a": os.urandom(4096)})
    for words in (
        ("lock", "east:shop@one", "--until"),
        ("project", "set", "west", "default", "--lock"),
    ):
        if s.attempt(*words, "367d")[0]:
            return False, f"{words} passed the maximum"
    lasted: dict[str, float] = {}
    began = time.monotonic()
    s.run("lock", "east:shop@one", "--until", LOCK_S)
    s.run("project", "set", "west", "default", "--lock", LOCK_S)
    s.run("project", "set", "west", "default", "--lock", "none")
    for clock in () if control else clocks.values():
        clock.set(20 * 24 * 3600)
    has_ended = until(are_deleted, 90, 0.2)
    is_right = bool(has_ended) and min(lasted.values()) >= LOCK_S
    return is_right, f"locks of {LOCK_S} s lasted {lasted}"


main(trial)
