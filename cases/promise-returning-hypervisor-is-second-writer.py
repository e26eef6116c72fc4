# Expected to fail: see the known issues in the README.
"""A hypervisor of an earlier launch that had no connection at the stop cannot write to the next launch's disk."""

import time

import nbd
from cluster import cluster, noise, uris
from verdict import CONTROL, report


def main():
    with cluster("--nodes", 3, "--hosts", 1) as c:
        c.load("east", "f", {"v": {"a": noise(c.scratch / "a.raw", 1)}}, "s")
        old_uri = uris(c.run("launch", "east:f", "--disks-only"))["v", "a"]
        old = nbd.Disk(old_uri)
        old.write(0, b"1" * 4096)
        if not CONTROL:
            old.close()  # It lost its connection, and will dial again.
            time.sleep(1)
        c.run("stop", "east:f", "--force")
        new = nbd.Disk(uris(c.run("launch", "east:f", "--disks-only"))["v", "a"])
        new.write(0, b"2" * 4096)
        new.flush()
        try:
            nbd.Disk(old_uri, 10).write(0, b"3" * 4096)
        except (OSError, nbd.NbdError) as error:
            print("the old hypervisor got:", error)
        if new.read(0, 4096) == b"2" * 4096:
            return 0, "the new launch has one writer"
        return 1, "after stop --force, the old hypervisor overwrote the new launch's flushed write"


report(main)
