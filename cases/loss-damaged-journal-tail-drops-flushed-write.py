# Expected to fail: see the known issues in the README.
"""If every copy of a flushed journal entry is damaged after a power cut, the disk is refused, and does not come back older with no error."""

import os
import time
from pathlib import Path

import nbd
from cluster import cluster, noise, uris
from verdict import CONTROL, report


def main():
    with cluster("--nodes", 3, "--hosts", 1) as c:
        c.load("east", "f", {"v": {"a": noise(c.scratch / "a.raw", 1)}}, "s")
        disk = nbd.Disk(uris(c.run("launch", "east:f", "--disks-only"))["v", "a"])
        nodes = c.nodes("east", "storage") + c.nodes("east", "host")
        first, last = os.urandom(4096), os.urandom(4096)
        disk.write(0, first)
        disk.flush()
        paths = [p for n in nodes for p in Path(n["data_dir"]).glob("journal/*.segment")]
        before = {p: p.read_bytes() for p in paths}
        disk.write(0, last)
        disk.flush()
        for n in reversed(nodes):
            c.kill(n)
        if len(paths) != 3 or not all(last in p.read_bytes() for p in paths):
            return 2, "the write is not in three journal files"
        for path, old in before.items():
            # The header is rewritten after the last fsync, so a power cut leaves the one before.
            data = old + path.read_bytes()[len(old) :]
            path.write_bytes(data if CONTROL else data.replace(last[100:164], bytes(64)))
        for n in nodes:
            c.dev("start", n["name"])
        time.sleep(5)
        try:
            got = nbd.Disk(
                uris(c.run("launch", "east:f", "--disks-only", timeout=90))["v", "a"], 30
            ).read(0, 4096)
        except (RuntimeError, nbd.NbdError) as error:
            return 2 * CONTROL, f"the disk was refused: {error}"
        if got == last:
            return 0, "the flushed write is there"
        return (
            1,
            f"the flushed write is gone with no error, and status says {c.run('status', 'east')['state']}",
        )


report(main)
