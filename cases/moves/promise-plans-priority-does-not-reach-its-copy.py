"""A copy that a plan gives a high priority passes an earlier one in the queue.

In the control its flock has that priority already."""

import os

from chained_sites import chain
from passed_on_holes import cap
from sites_by_hand import Sites, main
from verdict import need, until

PLAN = 'from = "east"\nto = "west"\n[[copy]]\nflock = "small"\npriority = "high"\n'


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def await_queue(length: int) -> None:
        need(lambda: len(s.run("job", "ls", "west")["jobs"]) == length, 60, "the offer")

    chain(s, "east", "west")
    s.load("east", "large", {"a": os.urandom(32 << 20)})
    s.load("east", "small", {"a": os.urandom(4096)})
    if control:
        s.run("protect", "east:small", "--every", "1h", "--priority", "high")
    cap(s, "east", "west", "100kbit")
    s.run("job", "limits", "west", "--copies", "0")
    s.run("copy", "east:large", "west", "--detach")
    await_queue(1)
    (s.home / "night.toml").write_text(PLAN)
    plan = s.run("plan", "run", "night.toml", "--detach")["job"]
    await_queue(2)
    s.run("job", "limits", "west", "--copies", "1")
    until(lambda: s.run("job", "show", plan)["ended"], 60)
    state = s.run("job", "show", plan)["state"]
    return state == "done", f"beside a copy that takes most of an hour, the plan is {state}"


main(trial)
