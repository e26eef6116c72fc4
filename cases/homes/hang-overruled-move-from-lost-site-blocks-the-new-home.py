"""A site that has heard of a promotion accepts a move from the new home, although the lost home had begun one to it.

Three sites, all paired. In the control east has begun no move when it is lost.
"""

import os

from partitioned_sites import ALL
from sites_by_hand import main
from verdict import need


def trial(s, control):
    for site in ("east", "west", "north"):
        s.site(site, {f"{site}1": ALL})
    for pair in (("east", "west"), ("west", "north"), ("east", "north")):
        s.run("site", "pair", *pair)
    s.load("east", "shop", {"db": os.urandom(16 << 20)})
    s.run("copy", "east:shop@one", "north")
    s.run("link", "cap", "east", "west", "5mbit")
    if not control:
        s.run("move", "east:shop", "west", "--when", "complete", "--disks-only", "--detach")
        need(lambda: s.run("show", "west:shop"), 30, "the offer")
    s.stop("east1")

    s.run("promote", "north:shop", "--force")
    s.run("launch", "north:shop", "--disks-only")
    if not control:
        need(lambda: s.run("show", "west:shop")["home"] == "north", 30, "west to hear")
    for _ in range(2):
        has_moved, answer = s.attempt("move", "north:shop", "west")
        if has_moved:
            return True, "the flock moved"
    return False, f"two moves in a row failed: {answer}"


main(trial)
