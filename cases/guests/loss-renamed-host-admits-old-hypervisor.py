"""A hypervisor that outlived `stop --force` cannot write to the next launch, also when its machine has joined the site again under another name."""

import os
import shutil

from cluster import uris
from nbd import Disk
from reconnecting_qemu import Hypervisor
from sites_by_hand import main
from verdict import (
    SetUpFailed,
)


def trial(s, control):
    s.site("east", {"e1": "catalog,link,storage", "h1": "host"})
    s.load("east", "f", {"v": os.urandom(1 << 20)})
    old = Hypervisor(uris(s.run("launch", "east:f", "--disks-only"))["v", "root"])
    try:
        if not old.write(1):
            raise SetUpFailed("the first hypervisor could not write")
        s.stop("h1")
        s.run("stop", "east:f", "--force")
        s.run("node", "remove", "east", "h1", "--force")
        # The machine is set up afresh. Its address and its folders, `--run-dir` among them, stay the same.
        for folder in ("node", "data", "r"):
            shutil.rmtree(s.home / "h1" / folder)
        options = s.options("h1")
        options[1] = "h1" if control else "h2"
        s.run("node", "join", "--token", s.token("east"), *options)
        s.start("h1")
        s.settle("east")
        new = Disk(uris(s.run("launch", "east:f", "--disks-only"))["v", "root"])
        new.write(0, b"\2" * 4096)
        new.flush()
        acknowledged = old.write(3)
        if acknowledged or new.read(0, 4096) != b"\2" * 4096:
            return (
                False,
                f"the fenced QEMU's write was acknowledged, and the next launch's flushed block now reads {new.read(0, 2)}",
            )
        return True, "the fenced QEMU was kept out of the next launch"
    finally:
        old.close()


main(trial)
