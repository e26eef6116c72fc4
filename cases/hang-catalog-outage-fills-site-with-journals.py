# Expected to fail: see the known issues in the README.
"""While the catalog is down a guest's write waits, and its journal does not grow until the storage nodes' disks are full. Needs root."""

import os
import threading
import time

from cluster import noise, uris
from nbd import Disk
from storage_site import main

STORES = ["s1", "s2", "s3"]


def test(
    s, control
):  # In the control the disk has a journal segment when the catalog goes, so it needs no new one.
    s.found("east", "c", "catalog,link")
    s.join("east", "h", "host")
    for name in STORES:
        s.mount_disk(name, 160)
        s.join("east", name, "storage")
    s.settle("east")
    noise(s.home / "a.raw", 1)
    os.truncate(s.home / "a.raw", 64 << 20)
    s.try_import("g", s.home / "a.raw")
    disk = Disk(*uris(s.run("launch", "east:g", "--disks-only")).values(), timeout=200)
    if control:
        disk.write(0, b"x" * 4096)
    s.stop("c")
    outcome = []

    def write():
        try:
            disk.write(0, os.urandom(32 << 20))
            outcome.append("succeeded")
        except Exception as error:
            outcome.append(f"failed with {error}")

    threading.Thread(target=write, daemon=True).start()
    segments, began = [], time.time()
    while time.time() - began < 70 and not any("failed" in text for text in outcome):
        time.sleep(1)
        segments = [
            file.stat().st_size >> 20 for file in (s.data("s1") / "journal").glob("*.segment")
        ]
    saw = f"{time.time() - began:.0f} s after one write of 32 MiB, s1 has segments of {segments} MiB, and the write {outcome[0] if outcome else 'waits'}"
    s.start("c")
    time.sleep(20)
    for _ in range(2):
        s.attempt("gc", "east")
    try:
        again = Disk(*uris(s.run("show", "east:g")).values(), timeout=30)
        again.write(40 << 20, b"y" * 4096)
        later = "succeeded"
    except Exception as error:
        later = f"failed with {error}"
    left = [file.stat().st_size >> 20 for file in (s.data("s1") / "journal").glob("*.segment")]
    saw += f". 20 s after the catalog came back: segments of {left} MiB, a 4 KiB write {later}, status: {s.status()['problems']}"
    return sum(segments) <= 66 and "failed" not in saw, saw


main(test)
