"""With the room that projects.md advises, a schedule's snapshots go on while its standby is unreachable."""

import os
import time

from sites_by_hand import main
from verdict import (
    SetUpFailed,
    until,
)

KEEP = 3


def trial(s, control):
    s.found_pair()
    quota = KEEP + 2
    s.run("project", "set", "east", "default", "--snapshots", quota)
    s.load("east", "shop", {"db": os.urandom(1 << 20)})
    s.run("rm", "east:shop@one", "--yes")
    s.run("launch", "east:shop", "--disks-only")
    s.run("protect", "east:shop", "west", "--every", "2s", "--keep-last", KEEP)
    if not until(lambda: s.run("show", "east:shop")["protection"]["snapshot"], 60):
        raise SetUpFailed("no copy reached west")
    if not control:
        s.stop("w1")
    time.sleep(2 * (KEEP + 4))

    def names():
        return [it["name"] for it in s.run("show", "east:shop")["snapshots"]]

    before = names()
    time.sleep(10)
    new, error = set(names()) - set(before), s.run("show", "east:shop")["protection"]["error"]
    return (
        bool(new),
        f"keeping {KEEP} under a quota of {quota}: {len(new)} new snapshots in five intervals; error: {error}",
    )


main(trial)
