"""If an entry in the middle of a journal is damaged in every copy, `restore` keeps the sound flushed writes after it too,
and apart from those a state that the disk had.

One of the three copies has also lost its header, and alone has another entry sound. In the control the middle entry is sound."""

import os

from cluster import uris
from nbd import Disk
from sites_by_hand import Sites, main
from verdict import SetUpFailed, need

BLOCK, WRITES, LOST, ONLY_HEADLESS = 4096, 20, 10, 5
STORAGE = ["s1", "s2", "s3"]


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.site("east", {"c": "catalog,link", "h": "host", **dict.fromkeys(STORAGE, "storage")})
    s.load("east", "f", {"vm": os.urandom(1 << 20)})
    disk = Disk(*uris(s.run("launch", "east:f", "--disks-only")).values())
    blocks = [os.urandom(BLOCK) for _ in range(WRITES)]
    for at, block in enumerate(blocks):
        disk.write(at * BLOCK, block)
        disk.flush()
    s.stop("h")
    s.stop(*STORAGE)
    files = [it for it in s.home.glob("s?/data/journal/*.segment") if blocks[0] in it.read_bytes()]
    if len(files) < 2 or not all(blocks[-1] in it.read_bytes() for it in files):
        raise SetUpFailed("the writes are not in one segment")
    for file in files:
        data = file.read_bytes()
        for at in [LOST] * (not control) + [ONLY_HEADLESS] * (file != files[0]):
            data = data.replace(blocks[at][100:164], bytes(64))
        file.write_bytes(bytes(16) + data[16:] if file == files[0] else data)
    for name in STORAGE:
        s.start(name)
    need(lambda: sum(it["up"] for it in s.status("east")["nodes"]) == 4, 60, "the nodes")
    s.attempt("stop", "east:f", "--force")
    need(lambda: s.run("restore", "east:f@one"), 60, "the restore", 1)
    for _ in range(3):
        s.attempt("gc", "east")

    kept = {}
    for name in (it["name"] for it in s.run("show", "east:f")["snapshots"]):
        image = s.export(f"east:f@{name}")["vm"]
        kept[name] = [at for at, block in enumerate(blocks) if block in image]
    sound = [at for at in range(WRITES) if control or at != LOST]
    wanted = [[], sound] if control else [[], sound, sound[:LOST]]
    return list(kept.values()) == wanted, f"the snapshots have the writes {kept}"


main(trial)
