# Expected to fail: A project can tell by the time of a read of its arriving disk whether the destination holds given bytes.
"""A project cannot tell by the time of a read of its arriving disk whether another project has those bytes at the destination."""

import os
import random
import time
from statistics import median

from api_calls import as_project, must
from cluster import cluster, uris
from nbd import Disk
from verdict import CONTROL, SetUpFailed, conclude

# The filler keeps the bulk transfer from reaching the guesses.
FILLER, GUESS, EACH = 32 << 20, 512 << 10, 24


def scenario():  # In the control the neighbour holds none of the guesses.
    def load(run, site, image):
        (c.scratch / "disk.raw").write_bytes(image)
        disks = 'disks = [{ name = "d", image = "disk.raw" }]'
        (c.scratch / "f.toml").write_text(f'name = "f"\n[[vm]]\nname = "a"\n{disks}\n')
        must(run("import", c.scratch / "f.toml", site))

    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "80ms") as c:
        neighbour, asker = as_project(c, "neighbour"), as_project(c, "asker")
        guesses = [os.urandom(GUESS) for _ in range(2 * EACH)]
        held = set(random.sample(range(2 * EACH), EACH))
        load(
            neighbour, "west", b"".join(os.urandom(GUESS) if CONTROL else guesses[n] for n in held)
        )
        load(asker, "east", os.urandom(FILLER) + b"".join(guesses))
        c.run("link", "cap", "east", "west", "1mbit")
        must(asker("move", "east:f", "west", "--disks-only"))
        disk = Disk(*uris(must(asker("show", "west:f"))).values())

        times = {True: [], False: []}
        for n in reversed(range(2 * EACH)):
            began = time.monotonic()
            data = disk.read(FILLER + n * GUESS + GUESS // 2, 4096)
            times[n in held].append(1000 * (time.monotonic() - began))
            if data != guesses[n][GUESS // 2 :][:4096]:
                raise SetUpFailed("a read gave wrong bytes")
    # By chance this is 0.5, with a standard error of 0.08.
    faster = sum(one < other for one in times[True] for other in times[False]) / EACH**2
    return faster < 0.8, (
        f"the median read took {median(times[True]):.0f} ms for right guesses and "
        f"{median(times[False]):.0f} ms for wrong ones; the right one was faster in {faster:.0%} of pairs"
    )


conclude(scenario)
