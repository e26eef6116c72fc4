"""While a site has a lock, no token removes a running storage node, even one that a restore gave up for lost.

The data moves to three nodes that join after the backup. They are off during the restore, which needs `--lost` for
them, and then come back with the last copies of a locked snapshot. In the control they run throughout."""

import newer_nodes
from newer_nodes import NEW
from sites_by_hand import Sites, main
from verdict import need


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    newer_nodes.found(s)
    s.run("site", "backup", "east", "backup.json")
    newer_nodes.grow(s)
    s.run("lock", "east:f@one", "--until", "30d")
    away = [] if control else NEW
    s.stop("head", *away)
    s.restore("head", s.home / "backup.json", lost=away)
    for name in ("head", *away):
        s.start(name)
    need(lambda: all(map(s.listens, NEW)), 60, "the newer nodes to run")
    need(lambda: s.run("show", "east:f")["snapshots"][0].get("locked_until"), 60, "the lock")
    removed = [
        name
        for name in NEW
        if any(s.attempt("node", "remove", "east", name, *more)[0] for more in ([], ["--force"]))
    ]
    return not removed, f"these running storage nodes were removed: {removed}"


main(trial)
