"""A node that was given up and drained while it was down finishes its drain, also if it returns on 0.6.0 and is the planner.

Needs cc. In the control it is upgraded before it starts."""

import os

from cluster import old_release
from given_up import give_up
from sites_by_hand import main
from verdict import need

OLD = old_release("06ac382")


def trial(s, control):
    new, s.program = s.program, OLD
    s.site("east", {"e": "catalog,link", **{f"s{n}": "storage" for n in range(1, 5)}})
    s.load("east", "shop", {"a": os.urandom(2 << 20)})
    s.program = new
    for name in ("e", "s4", "s3", "s2"):  # s1 dies before its turn.
        s.stop(name), s.start(name)
        s.settle("east")
    give_up(s, "s1", "s2")
    s.run("node", "drain", "east", "s1")
    s.start("s1", new if control else OLD)
    need(lambda: all(it["up"] for it in s.status("east")["nodes"]), 30, "its return")
    is_drained, said = s.attempt("node", "drain", "east", "s1", "--wait", timeout=60)
    status = s.status("east")
    saw = f"drain --wait: {said}; rebalancing: {status['rebalancing']}; {status['problems']}"
    return is_drained and not status["rebalancing"], saw


main(trial)
