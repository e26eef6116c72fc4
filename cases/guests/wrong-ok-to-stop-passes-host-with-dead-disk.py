"""`ok-to-stop` refuses a storage-and-host node that still serves VMs, also once its data disk has died, and `stop` of them works.

Needs root and loop devices."""

import sys
import time

from cluster import noise, uris
from nbd import Disk
from storage_site import main


def test(s, control=None):
    s.found("east", "e1", "catalog,link,storage")
    for name in ("e2", "e3"):
        s.join("east", name, "storage")
    s.mount_disk("e4", 300)
    s.join("east", "e4", "storage,host")
    s.settle("east")
    s.try_import("a", noise(s.home / "a.raw", 4))
    disk = Disk(uris(s.run("launch", "east:a", "--disks-only"))["vm", "d"], 20)
    s.join("east", "h2", "host")
    s.settle("east")
    if "--control" not in sys.argv:
        s.fail_disk("e4")
    time.sleep(15)
    disk.write(0, b"b" * 4096)  # The VM is still served, and writes.
    disk.flush()
    may_stop = s.attempt("node", "ok-to-stop", "east", "e4")
    disk.close()
    stop = s.attempt("stop", "east:a", timeout=40)
    return not may_stop[0] and stop[
        0
    ], f"e4 serves a VM that writes; ok-to-stop e4: {may_stop}; stop: {stop}"


main(test)
