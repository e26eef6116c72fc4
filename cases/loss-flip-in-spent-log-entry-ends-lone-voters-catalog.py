"""A lone voter keeps its catalog if a bit flips in an old entry of its log while it runs.

Nothing needs that entry: it has been applied, and a later checkpoint purges it. In the control no bit flips."""

import os
import signal

from sites_by_hand import main
from verdict import SetUpFailed, until


def trial(s, control):
    def work(snapshots):
        """Enough for checkpoints, and to turn over the 4 MiB that redb caches."""
        all(s.attempt("snapshot", "east:wide", timeout=10)[0] for _ in range(snapshots))

    s.site("east", {"c": "catalog,link,storage"})
    folder, images = s.home / "c/data/catalog", {"vm": os.urandom(1 << 20)}
    s.load("east", "f", images)
    s.run("network", "set", "east", "lan", "--bridge", "oldbridge")
    s.run("network", "set", "east", "lan", "--bridge", "br0")
    s.load("east", "wide", {f"vm{n}": os.urandom(4096) for n in range(400)})
    work(3)
    with open(folder / "catalog.redb", "r+b") as file:
        content, at = file.read(), -1
        if b"oldbridge" not in content:
            raise SetUpFailed("the entry is not in the file")
        while not control and (at := content.find(b'"bridge":"oldbridge"', at + 1)) >= 0:
            os.pwrite(file.fileno(), b"n", at + 10)
    work(300)
    ended = s.exit_status("c")
    s.stop("c", how=signal.SIGTERM)
    s.start("c")
    is_kept = until(lambda: s.export("east:f@one", timeout=10) == images, 20)
    files = sorted(file.name for file in folder.glob("catalog*"))
    return bool(
        is_kept
    ), f"exit while at work: {ended}; files: {files}; the snapshot exports: {bool(is_kept)}"


main(trial)
