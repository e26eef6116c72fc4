# Expected to fail: see the README's known issues.
"""Holes fill from any paired site that has the data, and not only from the flock's first source.

West salvages `shop` and copies it to north. East returns for a while, as north is down, and west fills its holes
and collects. Then north returns beside west, which has that very snapshot whole. With --control, west does not collect."""

import os

from partitioned_sites import ALL, connect, jobs_end
from sites_by_hand import main
from verdict import need, until

MIB = 1 << 20


def missing(s, site):
    shown = s.run("show", f"{site}:shop")
    return max(state.get("missing_bytes") or 0 for state in (shown, *shown["snapshots"]))


def trial(s, control):
    for site in "east", "west", "north":
        s.site(site, {f"{site[0]}1": ALL})
    for pair in ("east", "west"), ("west", "north"), ("east", "north"):
        s.run("site", "pair", *pair)
    s.load("east", "shop", {"a": os.urandom(16 * MIB)})
    s.run("launch", "east:shop", "--disks-only")
    disk = connect(s, "east:shop")
    for at in range(0, 16 * MIB, MIB):
        disk.write(at, os.urandom(4096))
    disk.close()
    s.run("link", "cap", "east", "west", "1mbit")
    s.run("move", "east:shop", "west", "--disks-only")
    disk = connect(s, "west:shop")
    disk.read(0, 4096)
    disk.close()
    s.stop("e1")
    s.run("salvage", "west:shop", "--force")
    s.run("snapshot", "west:shop@kept")
    s.run("copy", "west:shop@kept", "north")
    jobs_end(s, "north")
    need(lambda: missing(s, "north"), 0, "holes at north")

    s.stop("n1")
    s.start("e1")
    need(lambda: s.attempt("link", "cap", "east", "west", "off")[0], 60, "east")
    need(lambda: not missing(s, "west"), 90, "west to fill its holes")
    s.stop("e1")
    for _ in range(0 if control else 3):
        s.run("gc", "west")
    s.start("n1")
    need(lambda: s.run("verify", "west:shop@kept")["ok"], 30, "the snapshot to be whole at west")

    if not until(lambda: not missing(s, "north"), 30, 0.5):
        return (
            False,
            f"west has the snapshot whole, and north still lacks {missing(s, 'north')} bytes",
        )
    return s.export("north:shop@kept") == s.export("west:shop@kept"), "north has filled its holes"


main(trial)
