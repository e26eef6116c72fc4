"""A folder that has gone back in time is never called healthy, and a flush to a file with no name is not confirmed.

While a storage node runs, an earlier copy of its journal's segments is renamed into their place, as rsync does.
The guest flushes on, and then the site loses power. In the control nothing is replaced."""

import os
import shutil
import signal
from contextlib import closing, suppress

from cluster import cluster, noise, uris
from nbd import Disk, NbdError
from verdict import CONTROL, conclude, need, until

BLOCK, BATCH = 4096, 100  # A flush of this many is too large for the flush log.


def check() -> tuple[bool, str]:
    with cluster("--nodes", 1, "--hosts", 1, "--link-nodes", 1, "--rtt", "2ms") as c:
        c.load("east", "f", {"a": {"d": noise(c.scratch / "d.raw", 4)}}, "first")
        uri = uris(c.run("launch", "east:f", "--disks-only"))["a", "d"]
        nodes = c.nodes("east", "host") + c.nodes("east", "storage")
        journal, old = c.home / nodes[-1]["name"] / "data/journal", c.scratch / "old"
        flushed: list[bytes] = []
        with closing(Disk(uri, timeout=20)) as disk:

            def flush_more() -> None:
                blocks = [os.urandom(BLOCK) for _ in range(BATCH)]
                for number, block in enumerate(blocks, len(flushed)):
                    disk.write(number * BLOCK, block)
                disk.flush()
                flushed.extend(blocks)

            flush_more()
            shutil.copytree(journal, old)
            flush_more()
            for segment in [] if CONTROL else list(old.iterdir()):
                segment.rename(journal / segment.name)
            with suppress(NbdError, TimeoutError):
                flush_more()
            if until(lambda: not c.run("status", "east")["healthy"], 8, 0.5):
                return not CONTROL, "the site is not called healthy"
            for node in nodes:
                os.kill(node["pid"], signal.SIGSTOP)
        for node in nodes:
            c.kill(node)
        for node in reversed(nodes):
            c.dev("start", node["name"])
        uri = need(lambda: uris(c.run("show", "east:f"))["a", "d"], 60, "the disk")
        with closing(Disk(uri)) as disk:
            lost = sum(disk.read(n * BLOCK, BLOCK) != block for n, block in enumerate(flushed))
        return not lost, f"healthy throughout, and {lost} of {len(flushed)} flushed blocks are lost"


conclude(check)
