# Expected to fail: Beside a locked snapshot whose map has lost a page, nothing is collected while a storage node is down.
"""Beside a locked snapshot that has lost a page of its map, collection also goes on while one storage node is down.

It had gone on with all nodes up. In the control no page is lost."""

import os

from lose_pages import flip, pages
from sites_by_hand import Sites, main
from verdict import need, until

MIB = 1 << 20
NODES = ("s1", "s2", "s3", "s4")


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.site("east", {"e1": "catalog,link", **dict.fromkeys(NODES, "storage")})
    s.load("east", "vault", {"a": os.urandom(4 * MIB)})  # Its map is one page.
    s.run("lock", "east:vault@one", "--until", "30d")
    s.settle("east")
    if not control:
        flip([copy for node in NODES for copies in pages(s, node).values() for copy in copies])
        need(lambda: not s.attempt("verify", "east:vault@one")[0], 0, "the loss")
        need(lambda: s.status("east")["damaged"], 60, "the loss to be listed")
    need(lambda: s.run("gc", "east"), 60, "a cycle with all nodes up", 1)

    s.run("node", "maintenance", "east", "s4", "on")
    s.stop("s4")
    s.load("east", "scrap", {"a": os.urandom(8 * MIB)})
    s.run("rm", "east:scrap", "--yes")
    if until(lambda: s.run("gc", "east")["bytes_freed"] > MIB, 60, 1):
        return True, "a deleted flock was freed"
    return False, f"nothing was freed: {s.attempt('gc', 'east')[1]}"


main(trial)
