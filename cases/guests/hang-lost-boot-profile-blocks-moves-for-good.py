"""A flock whose disks are whole can be moved although every copy of its boot profile is lost, at the latest after the import that `status` advises and another boot."""

import random
import time
from pathlib import Path

from cluster import noise, uris
from lose_chunks import damaged_after, main
from nbd import Disk
from two_sites import attempt


def boot(c):
    disk = Disk(uris(c.run("launch", "east:f", "--disks-only"))["vm", "d"], 30)
    for block in random.sample(range(2048), 100):
        disk.read(block * 4096, 4096)
    disk.close()
    c.run("stop", "east:f")


def test(c, control):
    vms = {"vm": {"d": noise(c.scratch / "d.raw", 8)}}
    c.load("east", "f", vms, "first")
    time.sleep(3)
    packs = [
        pack
        for node in c.nodes("east", "storage")
        for pack in Path(node["data_dir"], "store", "packs").iterdir()
    ]
    ends = {pack: pack.stat().st_size for pack in packs}
    boot(c)  # It writes nothing, so the profile is all that the packs gain.
    time.sleep(3)
    for pack in packs[:2] if control else packs:
        with open(pack, "r+b") as file:
            file.seek(ends[pack] + 120)
            file.write(bytes(32))
    (host,) = c.nodes("east", "host")
    c.kill(host)  # Empties its cache.
    c.dev("start", host["name"])
    _, error = attempt(c, "verify", "east:f")
    if error and "boot profile" not in error:
        return 2, f"set-up failed: {error}"
    c.check("east:f", vms)
    c.load("east", "again", vms, "first")
    for _ in range(4):
        boot(c)
    new = c.run("snapshot", "east:f")["snapshot"]
    damaged = damaged_after(c, "east", 20)
    _, refusal = attempt(c, "move", "east:f", "west", "--disks-only", timeout=40)
    if refusal:
        copied = attempt(c, "copy", f"east:f@{new}", "west", timeout=20)[1] or "works"
        return 1, (
            f"the disk exports whole, but after a new import and four boots `status` lists {damaged}; "
            f"{refusal[:110]}; a copy of a new snapshot: {copied[-130:]}"
        )
    c.check("west:f", vms)
    return 0, "the flock moved, and its disk is whole"


main(test)
