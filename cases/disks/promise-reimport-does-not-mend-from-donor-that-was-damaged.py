"""Importing the same images again mends an updated flock, also if the same loss had damaged a plain import of them.

In the control there is no such import."""

import os
import time

from lose_chunks import lose_by_hand
from sites_by_hand import main
from verdict import need, until

STORES = ["e1", "e2", "e3"]


def trial(s, control):
    s.site("east", {"c": "catalog,link", **{name: "storage" for name in STORES}})
    before, block = os.urandom(8 << 20), os.urandom(4096)
    after = {"vm": before[: 1 << 20] + block + before[(1 << 20) + 4096 :]}
    s.load("east", "updated", {"vm": before})
    s.load("east", "updated", after, "two", "--update")
    if not control:
        s.load("east", "plain", after)
    s.settle("east")
    lose_by_hand(s, block[:64])
    s.attempt("verify", "east:plain@one")
    s.attempt("verify", "east:updated@two")
    need(lambda: "default/updated" in s.status("east")["damaged"], 60, "the survey")
    time.sleep(6)  # For a round of mending.
    s.load("east", "again", after)
    need(lambda: s.export("east:again@one") == after, 5, "the new import to read back")
    is_mended = until(lambda: not s.status("east")["damaged"], 40, 1)
    said = s.attempt("export", "east:updated@two", s.home / "out")[1]
    return bool(is_mended), f"damaged: {s.status('east')['damaged']}; export: {said}"


main(trial)
