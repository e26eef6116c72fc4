# Takes 2 minutes
"""A flock whose guest wrote part of a lost block can be stopped and restored, also while a node that never had the chunk is down.

In the control no node is down."""

import os
import time

from cluster import uris
from nbd import Disk
from sites_by_hand import main
from verdict import need

LOST, STORES = 1 << 20, ["s1", "s2", "s3", "s4"]


def trial(s, control):
    def launch():
        return Disk(*uris(s.run("launch", "east:f", "--disks-only")).values(), timeout=20)

    s.site("east", {"head": "catalog,link,host", **dict.fromkeys(STORES, "storage")})
    image, block = os.urandom(4 << 20), os.urandom(4096)
    s.load("east", "f", {"vm": image}, "good")
    disk = launch()
    disk.write(LOST, block)
    disk.close()
    s.run("stop", "east:f")
    s.settle("east")
    others = set(STORES)
    for name in STORES:
        for pack in (s.home / name).glob("data/store/packs/*"):
            if (at := pack.read_bytes().find(block[100:200])) >= 0:
                others.discard(name)
                with open(pack, "r+b") as file:
                    file.seek(at)
                    file.write(bytes(100))
    (other,) = others
    s.stop("head"), s.start("head")  # Empties its cache.
    disk = need(launch, 60, "the launch")
    if not control:
        s.stop(other)
        time.sleep(6)
    disk.write(LOST, os.urandom(512))
    disk.flush()
    disk.close()
    _, stopping = s.attempt("stop", "east:f", "--force", timeout=40)
    restored, restoring = s.attempt("restore", "east:f@good", timeout=30)
    print(s.status("east")["problems"])
    is_right = restored and launch().read(0, len(image)) == image
    return is_right, f"stop --force: {stopping}; restore: {'done' if restored else restoring}"


main(trial)
