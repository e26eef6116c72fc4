# Expected to fail: see the README's known issues.
"""A schedule keeps a flock's last sound snapshot while all newer ones are known to be damaged."""

import os

from lose_chunks import lose_by_hand
from partitioned_sites import ALL, connect
from sites_by_hand import main
from verdict import need, until

KEEP = 6


def trial(sites, control):  # The control damages nothing.
    def names():
        return [it["name"] for it in sites.run("show", "east:shop")["snapshots"]]

    def next_snapshots(count):
        for _ in range(count):
            last = names()[-1:]
            if not until(lambda: names()[-1:] != last, 10):
                break  # A schedule may refuse to cut a damaged flock.

    sites.site("east", {"e1": ALL})
    sites.load("east", "shop", {"a": os.urandom(4 << 20)})
    sites.run("rm", "east:shop@one", "--yes")
    sites.run("launch", "east:shop", "--disks-only")
    sites.run("protect", "east:shop", "--every", "2s", "--keep-last", KEEP)
    need(names, 30, "the first snapshot")
    disk, new = connect(sites, "east:shop"), os.urandom(1 << 20)
    disk.write(0, new)
    disk.flush()
    disk.close()
    next_snapshots(2)
    if not control:
        lose_by_hand(sites, new[500_000:500_064])
        need(lambda: not sites.attempt("verify", f"east:shop@{names()[-1]}")[0], 0, "the loss")
        need(lambda: sites.status("east")["damaged"], 30, "status to name the damage")
    need(lambda: sites.attempt("verify", f"east:shop@{names()[0]}")[0], 0, "a sound snapshot")

    next_snapshots(KEEP)
    sites.run("protect", "east:shop", "--off")
    sound = [name for name in names() if sites.attempt("verify", f"east:shop@{name}")[0]]
    return bool(
        sound
    ), f"{len(sound)} of the {len(names())} snapshots that the schedule has kept are sound"


main(trial)
