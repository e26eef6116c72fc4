"""The manual's way to get one file back, with `nbdfuse` and `debugfs`, gives its bytes from inside a partition."""

import os
import subprocess
from contextlib import ExitStack

from cluster import cluster
from foreign_vms import MIB, PATIENCE, Arrival
from verdict import conclude, need, shell, skip


def check() -> tuple[bool, str]:
    with cluster("--nodes", 3, "--hosts", 1) as c, ExitStack() as stack:
        files, disk, view, back = (c.scratch / it for it in ["files", "d.raw", "view", "back"])
        files.mkdir()
        view.mkdir()
        (files / "wanted").write_bytes(wanted := os.urandom(300_000))
        shell("truncate", "-s", "65M", disk)
        shell("/usr/sbin/mke2fs", "-qt", "ext4", "-E", f"offset={MIB}", "-d", files, disk, "64M")
        c.load("east", "shop", {"db": {"root": disk}}, "monday")

        door = c.scratch / "door"
        Arrival(c, stack).start("serve", "east:shop@monday", "--socket", door)
        need(door.exists, PATIENCE, "the socket")
        uri = f"nbd+unix:///db/root?socket={door}"
        fuse = subprocess.Popen(["nbdfuse", "--readonly", str(view / "disk"), uri])
        stack.callback(fuse.wait)
        stack.callback(fuse.terminate)
        need(lambda: fuse.poll() is not None or (view / "disk").exists(), PATIENCE, "the mount")
        if fuse.poll() is not None and subprocess.run(["nbdinfo", uri]).returncode == 0:
            skip("FUSE cannot be mounted here")
        shell("/usr/sbin/debugfs", "-R", f"dump /wanted {back}", f"{view}/disk?offset={MIB}")
        return back.exists() and back.read_bytes() == wanted, "read one file in place"


conclude(check)
