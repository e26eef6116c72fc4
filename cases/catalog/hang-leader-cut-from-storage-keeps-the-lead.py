"""Guests' writes and snapshots go on when one catalog node loses its routes to the storage nodes, also if it leads.

In the control that node is a follower. Needs root."""

import re
import time

from nbd import NbdError
from partitioned_sites import connect, main
from verdict import need

VOTERS = ["c1", "c2", "c3", "c4", "c5"]
STORAGE = ["s1", "s2", "s3"]


def trial(s, control):
    def leader():
        def times(name):
            return re.findall(r"(?m)^(\S+) .*leading the catalog", s.log(name))

        return max((at, name) for name in s.nodes for at in times(name))[1]

    catalog = {"c1": "catalog,link", **dict.fromkeys(VOTERS[1:], "catalog")}
    s.site("east", {**catalog, **dict.fromkeys(STORAGE, "storage"), "h": "host"})
    need(lambda: s.voters("h") == VOTERS, 60, "five voters")
    s.load("east", "shop", {"a": bytes(1 << 20)})
    s.run("launch", "east:shop", "--disks-only")
    while leader() == "c1":  # So that no link node is at fault.
        s.stop("c1")
        need(lambda: leader() != "c1", 30, "another leader")
        s.start("c1")
        s.settle("east")
    disk = connect(s, "east:shop", timeout=40)

    victim = next(name for name in VOTERS[1:] if (name == leader()) != control)
    s.cut([victim], STORAGE)
    time.sleep(10)
    try:
        disk.write(0, b"x" * 4096)
        disk.flush()
    except (OSError, NbdError) as error:
        problems = s.status("east")["problems"]
        return (
            False,
            f"{victim} is cut from storage and {leader()} leads; a write: {error}; {problems}",
        )
    saved, reply = s.attempt("snapshot", "east:shop@later", timeout=50)
    return (
        saved,
        f"{victim} is cut from storage and {leader()} leads; a write works; a snapshot: {reply}",
    )


main(trial)
