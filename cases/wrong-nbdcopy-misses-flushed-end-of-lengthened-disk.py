# Expected to fail: see the README's known issues.
"""Once QEMU has written past the exact length of an odd-sized disk, the disk is that long, and a client
that connects afterwards gets those flushed bytes. With --control the flock is launched again first."""

import os

from cluster import cluster, uris
from verdict import CONTROL, SetUpFailed, conclude, shell

SIZE, LAST_SECTOR, WRITTEN = 1_000_001, 999_936, b"\7" * 512


def check():
    with cluster("--nodes", 1, "--hosts", 1, "--link-nodes", 1) as c:
        image, copy = c.scratch / "d.raw", c.scratch / "copy.raw"
        image.write_bytes(os.urandom(SIZE))
        c.load("east", "shop", {"a": {"d": image}}, "base")
        uri = uris(c.run("launch", "east:shop", "--disks-only"))["a", "d"]
        shell("qemu-io", "-f", "raw", "-c", f"write -P 7 {LAST_SECTOR} 512", "-c", "flush", uri)
        want = image.read_bytes()[:LAST_SECTOR] + WRITTEN
        c.run("export", "east:shop", c.scratch / "out")
        if (c.scratch / "out/a/d.raw").read_bytes() != want:
            raise SetUpFailed("the export lacks the write")
        if CONTROL:
            c.run("stop", "east:shop")
            uri = uris(c.run("launch", "east:shop", "--disks-only"))["a", "d"]
        shell("nbdcopy", uri, copy)
        got = copy.read_bytes()
        return got == want, f"the export has {len(want)} bytes, and nbdcopy's copy {len(got)}"


conclude(check)
