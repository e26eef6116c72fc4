#!/usr/bin/env python3
"""Counts the journals that a host moves while all its storage nodes keep pausing.

Each node is stopped for up to `--pause` seconds at a time, for a third of the run. Every write is read back."""

import argparse
import os
import random
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "cases/lib"))

from cluster import cluster
from nbd import Disk
from two_sites import make


def keep_pausing(pid: int, longest: float, end: float) -> None:
    while time.monotonic() < end:
        time.sleep(random.uniform(0, 2 * longest))
        os.kill(pid, signal.SIGSTOP)
        time.sleep(random.uniform(0, longest))
        os.kill(pid, signal.SIGCONT)


def keep_writing(uri: str, end: float) -> list[float]:
    waits, written = [], {}
    with closing(Disk(uri)) as disk:
        while time.monotonic() < end:
            time.sleep(random.uniform(0, 0.5))
            offset, data, began = 4096 * random.randrange(256), os.urandom(4096), time.monotonic()
            disk.write(offset, data)
            waits.append(time.monotonic() - began)
            written[offset] = data
        if any(disk.read(offset, 4096) != data for offset, data in written.items()):
            sys.exit("WRONG BYTES")
    return waits


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--disks", type=int, default=60)
    parser.add_argument("--pause", type=float, default=0.6)
    parser.add_argument("--seconds", type=float, default=30)
    args = parser.parse_args()
    os.environ["FLOCKSHIFT_BIN"] = str(args.binary.resolve())
    with cluster("--nodes", args.nodes, "--hosts", 1) as c:
        make(c, mib=1, vms=[f"v{n}" for n in range(args.disks)])
        c.run("launch", "east:shop", "--disks-only")
        uris, nodes = c.disks("east:shop"), c.nodes("east", "storage")
        used, end = c.cpu_seconds(), time.monotonic() + args.seconds
        with ThreadPoolExecutor(len(uris) + len(nodes)) as pool:
            for node in nodes:
                pool.submit(keep_pausing, node["pid"], args.pause, end)
            waits = sorted(
                it for some in pool.map(keep_writing, uris, [end] * len(uris)) for it in some
            )
        moves = sum(log.read_text().count("moving the journal") for log in c.home.glob("*/log"))
        print(
            f"{moves} moves, {len(waits)} writes, {c.cpu_seconds() - used:.1f} processor seconds.",
            f"A write took {sum(waits) / len(waits):.2f} s on average, and at most {waits[-1]:.2f}.",
        )


main()
