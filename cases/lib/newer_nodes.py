"""A site whose data moves to nodes that join after its backup."""

import os

from verdict import need

OLD, NEW = ["s1", "s2", "s3"], ["n1", "n2", "n3"]


def found(s) -> None:
    s.site("east", {"head": "catalog,link", **dict.fromkeys(OLD, "storage")})
    s.load("east", "f", {"vm": os.urandom(4 << 20)})


def grow(s) -> None:
    def has_moved():
        status = s.status("east")
        chunks = {it["name"]: it["chunks"] for it in status["nodes"]}
        is_mostly_new = sum(map(chunks.get, OLD)) * 4 < min(map(chunks.get, NEW))
        return is_mostly_new and not status["rebalancing"]

    for name in NEW:
        s.join("east", name, "storage", more=["--weight", 1000])
    need(has_moved, 90, "the data to move")


def rejoin(s, names) -> None:
    for name in names:
        token = need(lambda: s.token("east"), 60, "the restored catalog")
        s.stop(name), s.rejoin(name, token), s.start(name)
    need(lambda: s.run("verify", "east:f@one")["ok"], 90, "the snapshot to be whole", 1)
