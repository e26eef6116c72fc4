"""Importing the same bytes mends a snapshot that has lost a bundle of its guest's scattered writes.

Release 0.8.0 makes the bundle. In the control the writes are too few to be bundled."""

import os

from cluster import uris
from lose_chunks import lose_by_hand
from nbd import Disk
from sites_by_hand import Sites
from stored_sites import Facts, main
from verdict import CONTROL, SetUpFailed, need, until


def before(s: Sites) -> Facts:
    s.site("east", {"c": "catalog,link,host", **{name: "storage" for name in ("e1", "e2", "e3")}})
    image = bytearray(os.urandom(32 << 20))
    s.load("east", "shop", {"vm": image})
    chunks = s.run("verify", "east:shop@one")["chunks"]
    disk = Disk(*uris(s.run("launch", "east:shop", "--disks-only")).values())
    offsets = range(0, len(image), (4096 if CONTROL else 512) << 10)
    for at in offsets:
        image[at : at + 4096] = block = os.urandom(4096)
        disk.write(at, block)
    disk.close()
    s.run("stop", "east:shop")
    s.run("snapshot", "east:shop@two")
    added = s.run("verify", "east:shop@two")["chunks"] - chunks
    if (added < len(offsets)) == CONTROL:
        raise SetUpFailed(f"{len(offsets)} writes made {added} chunks")
    return {"image": image, "block": block}


def after(s: Sites, facts: Facts) -> tuple[bool, str]:
    image, block = facts["image"], facts["block"]
    for node in "c", "e1", "e2", "e3":
        s.start(node)
    s.settle("east")
    lose_by_hand(s, block[:64])
    s.attempt("verify", "east:shop@two")
    need(lambda: "default/shop@two" in s.status("east")["damaged"], 60, "the survey")
    s.load("east", "again", {"vm": image})
    if not until(lambda: not s.status("east")["damaged"], 60, 1):
        return False, f"still damaged: {s.status('east')['damaged']}"
    return s.export("east:shop@two") == {"vm": image}, "the snapshot was exported and compared"


main(before, after)
