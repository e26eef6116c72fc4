"""Removing the lost nodes of a recovered site calls no chunk lost that a node may have of which only they knew.

Node c is off while the data moves to three newer nodes. The other voters are lost, and c is recovered. The
operator finds the newer nodes missing from the refusal's list, and names them. In the control they join before the removals."""

import os

from newer_nodes import NEW, rejoin
from sites_by_hand import Sites, main
from verdict import need, until

LOST = ["a", "b"]


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def report() -> str:
        return " ".join(it for it in s.status("east")["problems"] if "f@one" in it)

    def has_moved() -> bool:
        status = s.status("east")
        stored = [it["chunks"] for it in status["nodes"] if it["name"] in NEW]
        return all(stored) and not status["rebalancing"]

    s.site("east", {"c": "catalog,link", **dict.fromkeys(LOST, "catalog,link,storage")})
    s.load("east", "f", {"vm": os.urandom(4 << 20)})
    s.settle("east")
    s.stop("c")
    for name in NEW:
        s.join("east", name, "storage", more=["--weight", 1000])
    need(has_moved, 120, "the data to move")
    s.stop(*LOST, *NEW)
    words = "site", "recover", "--dir", s.home / "c/node", "--lost", *LOST
    if not s.attempt(*words)[0]:
        s.run(*words, "--complete", "--newer", *NEW)
    s.start("c")
    need(lambda: s.token("east"), 60, "the recovered catalog")
    s.join("east", "empty", "storage")
    if control:
        rejoin(s, NEW)
    for name in LOST:
        need(lambda it=name: s.run("node", "remove", "east", it, "--force"), 60, "a removal")
    if not control:
        need(report, 90, "a survey")
        if said := until(lambda: "out of reach" not in (it := report()) and it, 20, 1):
            return False, said
        rejoin(s, NEW)
    return True, "no chunk was called lost, and the snapshot is whole"


main(trial)
