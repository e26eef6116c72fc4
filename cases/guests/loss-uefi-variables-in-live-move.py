"""A UEFI variable that a guest has set is still there after a live move, also if it was set while memory crossed."""

from cluster import cluster
from many_uefi_variables import judge_at_west, launch, set_in
from real_guests import console
from verdict import (
    CONTROL,
    conclude,
    need,
)


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--link", "200mbit") as c:
        east = launch(c)
        need(lambda: ("ALL-SET" if CONTROL else "SET 5.") in east(), 90, "the guest")
        moved = c.run("move", "east:f", "west", "--live", "--max-pause", "2s")
        west = console(c, "west:f", "a")
        need(lambda: "ALL-SET" in east() + west(), 60, "the last variable")
        confirmed = set_in(east() + west())
        c.run("job", "wait", moved["job"])
        return judge_at_west(c, confirmed)


conclude(check)
