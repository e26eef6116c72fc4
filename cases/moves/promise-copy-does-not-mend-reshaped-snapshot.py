"""Copying a snapshot again mends it, also if filling its holes gave its map pages that the source never had.

West salvages a copy, fills it and locks it, and then loses those pages. In the control it loses none."""

import os

from lose_pages import flip, pages
from salvaged import BLOCK, MIB, write
from sites_by_hand import Sites, main
from verdict import need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def missing() -> int:
        return s.run("show", "west:shop")["snapshots"][0]["missing_bytes"]

    truth = bytearray(os.urandom(16 * MIB))
    s.found_pair()
    s.load("east", "shop", {"a": bytes(truth)})
    s.run("launch", "east:shop", "--disks-only")
    for at in range(0, len(truth), 4 * MIB):
        write(s, "east:shop", truth, at, BLOCK)  # The source keeps these in a patch.
    s.run("snapshot", "east:shop@two")
    s.run("link", "cap", "east", "west", "200kbit")
    job = s.run("copy", "east:shop@two", "west", "--detach")["job"]
    need(lambda: s.run("job", "show", job)["link_bytes"], 120, "the copy to begin")
    s.stop("e1")
    need(lambda: s.run("salvage", "west:shop", "--force")["incomplete"], 60, "holes")
    s.start("e1")
    need(lambda: s.status("east"), 60, "east to start")
    s.run("link", "cap", "east", "west", "off")
    need(lambda: not missing(), 120, "the holes to fill")
    s.run("lock", "west:shop@two", "--until", "30d")
    if not control:
        shared = pages(s, "e1")
        flip(
            [
                copy
                for page, copies in pages(s, "w1").items()
                if page not in shared
                for copy in copies
            ]
        )
        need(lambda: not s.attempt("verify", "west:shop@two")[0], 0, "the loss")
        need(lambda: s.status("west")["damaged"], 60, "the loss to be listed")

    worked, reply = s.attempt("copy", "east:shop@two", "west")
    if not worked:
        return False, f"the copy failed: {reply}"
    if not until(lambda: not s.status("west")["damaged"], 60, 1):
        return False, "the snapshot is still listed as damaged"
    return s.export("west:shop@two") == {"a": truth}, "the snapshot was mended"


main(trial)
