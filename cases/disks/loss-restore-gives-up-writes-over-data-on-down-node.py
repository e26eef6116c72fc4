# Takes 4 minutes
"""`restore` keeps the flushed writes that it replaces, if the data below them is on a node that is only down, and another's disk was replaced.

In the control no disk is replaced. With --midway the node returns while the restore still waits."""

import os
import shutil
import sys
import threading
import time

from cluster import uris
from nbd import Disk
from sites_by_hand import main
from verdict import need


def trial(s, control):
    def launch():
        return Disk(*uris(s.run("launch", "east:f", "--disks-only")).values(), timeout=40)

    s.site("east", {"e": "catalog,link,host", "s1": "storage", "s2": "storage", "s3": "storage"})
    s.seat_catalog_apart("east")
    s.load("east", "f", {"vm": os.urandom(2 << 20)}, "old")
    s.settle("east")
    s.stop("s3")
    image = bytearray(os.urandom(2 << 20))
    s.load("east", "f", {"vm": bytes(image)}, "new", "--update")
    s.stop("s1", "s2")
    if not control:
        shutil.rmtree(s.home / "s2/data")
        (s.home / "s2/data").mkdir()
    s.start("s2"), s.start("s3")
    time.sleep(8)
    disk = need(launch, 60, "the launch")
    for at, size in ((1 << 20, 512), (4096, 4096)):
        image[at : at + size] = data = os.urandom(size)
        disk.write(at, data)
        disk.flush()
    disk.close()
    print("stop:", s.attempt("stop", "east:f", timeout=110))
    print("status:", s.status("east")["problems"], s.status("east")["damaged"])
    comeback = threading.Timer(48, s.start, ["s1"])
    if "--midway" in sys.argv:
        comeback.start()
    print("restore:", s.attempt("restore", "east:f@old", timeout=90))
    comeback.cancel()
    if s.exit_status("s1") is not None:
        s.start("s1")
    s.settle("east")
    need(lambda: s.run("stop", "east:f"), 60, "the stop")
    s.run("snapshot", "east:f")
    names = [it["name"] for it in s.run("show", "east:f")["snapshots"]]
    have = [name for name in names if s.export(f"east:f@{name}")["vm"] == image]
    return bool(have), f"of {names}, all readable, these have the flushed writes: {have}"


main(trial)
