"""`node remove` needs --force while the node's unread stretch has the only copy of what a lost source sent.

Needs cc. In the control the stretch reads again first, and the node is drained and removed."""

import os

from bad_sectors import prepare, spoil
from storage_site import main
from unread_stretch import NEW
from verdict import need, until


def trial(s, control):
    def old():
        return next(it for it in s.status("west")["nodes"] if it["name"] == "old")

    def remove():
        return s.attempt("node", "remove", "west", "old")

    sectors, library = prepare(s)
    s.site("east", {"e": "catalog,link,storage,host"})
    s.site("west", {"w": "catalog,link,host", "old": "storage"})
    s.run("site", "pair", "east", "west")
    s.load("east", "f", {"vm": os.urandom(64 << 20)})
    s.run("link", "cap", "east", "west", "8mbit")
    s.run("move", "east:f", "west", "--disks-only")
    need(lambda: old()["stored_bytes"] > 2 << 20, 60, "some data to arrive")
    s.stop("e", "old")
    pack = max(s.data("old").glob("store/packs/*"), key=lambda it: it.stat().st_size)
    spoil(sectors, [(pack, 1 << 20)])
    s.start("old", env={"LD_PRELOAD": str(library)})
    need(lambda: "cannot read a part of the log" in s.log("old"), 20, "the failed replay")
    for name in NEW:
        s.join("west", name, "storage")
    need(lambda: s.run("node", "drain", "west", "old"), 60, "the drain to begin")
    need(lambda: not any(map(old().get, ["partitions", "votes"])), 90, "the node's work to pass on")
    if not control and until(lambda: remove()[0], 10, 1):
        return False, "the node was removed with a chunk that no other has"
    sectors.unlink()
    s.stop("old"), s.start("old")
    is_drained, said = s.attempt("node", "drain", "west", "old", "--wait")
    return remove() if is_drained else (False, said)


main(trial)
