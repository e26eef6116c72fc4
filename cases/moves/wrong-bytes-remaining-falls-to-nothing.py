"""A job's `bytes_remaining` is never below what the destination still lacks by more than a tenth of the flock."""

import time
from concurrent.futures import ThreadPoolExecutor

from cluster import cluster, uris
from nbd import Disk
from two_sites import clone_while_copying, make
from verdict import CONTROL, conclude

MIB, SIZE = 1 << 20, 64 << 20
CLONES, DEPTH = 4, 1 if CONTROL else 16  # Each clone reads the first half, this many MiB at a time.


def scenario():
    with (
        cluster("--nodes", 3, "--hosts", 2, "--link", "20mbit") as c,
        ThreadPoolExecutor(CLONES * DEPTH) as pool,
    ):
        make(c, mib=SIZE // MIB)
        job, clones = clone_while_copying(c, CLONES)

        def read(uri, first):
            disk = Disk(uri, 150)
            for at in range(first * MIB, SIZE // 2, DEPTH * MIB):
                disk.read(at, MIB)

        reads = [
            pool.submit(read, uris(clone)[("a", "d")], n) for clone in clones for n in range(DEPTH)
        ]
        samples, deadline = [], time.time() + 150
        while (view := c.run("job", "show", job))["state"] != "done" and time.time() < deadline:
            # The data does not compress. What is stored is read second, so a delay favours the product.
            samples.append(
                (view["bytes_remaining"], SIZE - c.run("status", "west")["stored_bytes"] // 3)
            )
            time.sleep(1)
        [done.result() for done in reads]
        said, lacking = max(samples, key=lambda sample: sample[1] - sample[0])
        return (
            lacking - said <= SIZE / 10,
            f"at worst `bytes_remaining` was {said:,} while west lacked {lacking:,} of {SIZE:,}",
        )


conclude(scenario)
