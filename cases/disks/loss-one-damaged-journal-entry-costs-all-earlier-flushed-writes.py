"""If the last entry of a journal is damaged in every copy, the sound flushed writes before it can still be had.

A guest flushes twenty blocks, and its host dies. The operator follows the manual: `stop --force`, and `restore`, which saves what
is left. In the control nothing is damaged."""

import os

from cluster import uris
from nbd import Disk
from sites_by_hand import Sites, main
from verdict import need

BLOCK, WRITES = 4096, 20


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.site("east", {"c": "catalog,link", "h": "host", "s1": "storage"})
    s.load("east", "f", {"vm": os.urandom(1 << 20)})
    disk = Disk(*uris(s.run("launch", "east:f", "--disks-only")).values())
    blocks = [os.urandom(BLOCK) for _ in range(WRITES)]
    for at, block in enumerate(blocks):
        disk.write(at * BLOCK, block)
        disk.flush()
    s.stop("h")
    s.stop("s1", how=15)
    (file,) = (
        it for it in s.home.glob("s1/data/journal/*.segment") if blocks[-1] in it.read_bytes()
    )
    if not control:
        file.write_bytes(file.read_bytes().replace(blocks[-1][100:164], bytes(64)))
    s.start("s1")
    need(lambda: sum(it["up"] for it in s.status("east")["nodes"]) == 2, 60, "the node")
    s.attempt("stop", "east:f", "--force")
    need(lambda: s.run("restore", "east:f@one"), 60, "the restore", 1)
    names = [it["name"] for it in s.run("show", "east:f")["snapshots"]]
    images = [s.export(f"east:f@{name}")["vm"] for name in names]
    kept = max(sum(block in image for block in blocks[:-1]) for image in images)
    return kept == WRITES - 1, f"{names} hold {kept} of the {WRITES - 1} sound flushed writes"


main(trial)
