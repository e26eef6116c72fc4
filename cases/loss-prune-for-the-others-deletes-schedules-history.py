# Expected to fail: see the known issues in the README.
"""`prune`, which protection.md advises for a protected flock's other snapshots, leaves those that the schedule's rule keeps."""

import os

from sites_by_hand import main
from verdict import (
    SetUpFailed,
    until,
)


def trial(s, control):
    s.site("east", {"e1": "catalog,link,storage,host"})
    s.site("west", {"w1": "catalog,link,storage,host"})
    s.run("site", "pair", "east", "west")
    s.load("east", "shop", {"db": os.urandom(1 << 20)})
    for name in ("before-upgrade", "after-upgrade"):
        s.run("snapshot", f"east:shop@{name}")
    s.run("protect", "east:shop", "west", "--every", "1s", "--keep-last", 100)

    def names():
        return [it["name"] for it in s.run("show", "east:shop")["snapshots"]]

    if not until(lambda: len(names()) >= 13, 60):
        raise SetUpFailed("the schedule made too few snapshots")
    before = names()
    if not control:
        s.attempt("prune", "east:shop", "--keep-last", 2)
    after = names()
    own = [name for name in before if name.startswith("auto-")]
    gone = [name for name in own if name not in after]
    others = [name for name in after if not name.startswith("auto-")]
    return (
        not gone,
        f"{len(gone)} of {len(own)} snapshots that the schedule keeps are gone; of the 3 others, these are left: {others}",
    )


main(trial)
