# Expected to fail: see the known issues in the README.
"""With the link cut, an arriving disk with fewer than 65,536 sectors written in missing blocks goes
on taking writes, also after its host's agent has restarted."""

import os
import struct
import threading
from pathlib import Path

from arriving_with_link_cut import connect
from cluster import cluster, noise
from verdict import (
    CONTROL,
    report,
)

# With --control: No restart.
SECTORS, BATCH, ROUNDS, ROUND_MIB = 45_000, 500, 4, 150


def main() -> tuple[int, str]:
    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "10ms", "--link", "8mbit") as site:
        site.load("east", "f", {"vm": {"d": noise(site.scratch / "d.raw", 208)}}, "first")
        site.run("launch", "east:f", "--disks-only")
        site.run("move", "east:f", "west", "--disks-only", "--detach")
        disk = connect(site)
        disk.read(0, 4096)
        site.dev("link", "cut")
        for first in range(0, SECTORS, BATCH):
            places = ((20 << 20) + 4096 * n for n in range(first, first + BATCH))
            requests = b"".join(
                struct.pack(">IHHQQI", 0x25609513, 0, 1, 0, at, 512) + os.urandom(512)
                for at in places
            )
            sending = threading.Thread(target=disk.sock.sendall, args=(requests,))
            sending.start()
            disk._take(16 * BATCH)
            sending.join()
        data = os.urandom(1 << 20)
        for round_ in range(ROUNDS):
            if round_ and not CONTROL:
                host = site.nodes("west", "host")[0]
                site.kill(host)
                site.dev("start", host["name"])
                disk = connect(site)
            disk.sock.settimeout(60)
            for n in range(ROUND_MIB):
                try:
                    disk.write(n % 8 << 20, data)
                except TimeoutError:
                    if (
                        "a fold failed"
                        not in Path(site.nodes("west", "host")[0]["log"]).read_text()
                    ):
                        return 2, "a write was slow, but no fold had failed"
                    return 1, (
                        f"with {SECTORS} sectors in missing blocks, after {0 if CONTROL else round_} restarts of the agent "
                        f"and {n} MiB more, a write of whole blocks had waited 60 s, and folds were failing for the link"
                    )
        return 0, f"all {ROUNDS * ROUND_MIB} MiB were written with the link cut"


report(main)
