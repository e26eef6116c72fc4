"""A lone voter whose file goes bad, while it runs, in an old entry of its log."""

import os
import re
import signal

from verdict import SetUpFailed, until


def outlives(s, spoil, env=None):
    """`spoil` gets the file and the entry's offsets in it. The node runs with `env`."""

    def work(snapshots):
        """Enough for checkpoints, and to turn over the 4 MiB that redb caches."""
        all(s.attempt("snapshot", "east:wide", timeout=10)[0] for _ in range(snapshots))

    s.site("east", {"c": "catalog,link,storage"})
    if env:
        s.stop("c"), s.start("c", env=env), s.settle("east")
    file, images = s.home / "c/data/catalog/catalog.redb", {"vm": os.urandom(1 << 20)}
    s.load("east", "f", images)
    s.run("network", "set", "east", "lan", "--bridge", "oldbridge")
    s.run("network", "set", "east", "lan", "--bridge", "br0")
    s.load("east", "wide", {f"vm{n}": os.urandom(4096) for n in range(400)})
    work(3)
    offsets = [it.start(1) for it in re.finditer(b'"bridge":"(oldbridge)"', file.read_bytes())]
    if not offsets:
        raise SetUpFailed("the entry is not in the file")
    spoil(file, offsets)
    work(300)
    ended = s.exit_status("c")
    s.stop("c", how=signal.SIGTERM)
    s.start("c", env=env)
    is_kept = bool(until(lambda: s.export("east:f@one", timeout=10) == images, 20))
    files = sorted(it.name for it in file.parent.glob("catalog*"))
    return is_kept, f"exit while at work: {ended}; files: {files}; the snapshot exports: {is_kept}"
