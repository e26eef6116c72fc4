"""Repair that does not fit stops before any node is full, says that it needs room, and goes on when a node joins.

Four nodes are over eight tenths full, and one is lost. In the control they are half full."""

import os

from sites_by_hand import Sites, main
from verdict import need, until

OPTIONS = ["--capacity", "48MiB"]


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def calm(owners: int):
        status = s.status("east")
        count = sum(node["partitions"] > 0 for node in status["nodes"])
        return count == owners and not status["rebalancing"] and status

    def is_whole(owners: int) -> bool:
        return bool(status := calm(owners)) and status["healthy"]

    s.found("east", "e1", "catalog,link")
    for number in range(1, 5):
        s.join("east", f"s{number}", "storage", more=OPTIONS)
    need(lambda: is_whole(4), 90, "four owners")
    s.load("east", "shop", {"a": os.urandom((28 if control else 46) << 20)})
    need(lambda: is_whole(4), 90, "three copies")
    s.stop("s4")
    need(lambda: s.run("node", "remove", "east", "s4", "--force"), 60, "the removal")
    if not (status := until(lambda: calm(3), 120, 1)):
        return False, f"repair does not end: {s.status('east')['problems']}"
    is_told = control or until(lambda: "needs room" in str(s.status("east")["problems"]), 60, 1)
    if not is_told or any(node["full"] for node in status["nodes"]):
        return False, f"without s4: {status['problems']}"
    s.join("east", "s5", "storage", more=OPTIONS)
    until(lambda: is_whole(4), 120, 1)
    copies = s.run("verify", "east:shop@one")["copies"]
    return not any(copies[:3]), f"first {status['problems']}; then chunks by their copies {copies}"


main(trial)
