"""A write that a new NBD client has flushed is not overwritten later by an unanswered write of a
client that had gone before the new one connected."""

import os
import struct
import time

from cluster import cluster, uris
from nbd import WRITE, Disk
from verdict import (
    CONTROL,
    report,
)

MIB, WRITE_MIB, CONNECTIONS, ROUNDS = 1 << 20, 16, 4, 8


def send_only(disk: Disk, offset: int, data: bytes) -> None:
    disk.sock.sendall(struct.pack(">IHHQQI", 0x25609513, 0, WRITE, 1, offset, len(data)) + data)


def main() -> tuple[int, str]:
    with cluster("--nodes", 3, "--hosts", 1) as site:
        file = site.scratch / "flock.toml"
        file.write_text(
            'name = "f"\n[[vm]]\nname = "vm"\ndisks = [{ name = "d", size = "1GiB" }]\n'
        )
        site.run("import", file, "east", "--snapshot", "first")
        uri = uris(site.run("launch", "east:f", "--disks-only"))["vm", "d"]
        old = os.urandom(WRITE_MIB * MIB)
        for round_ in range(ROUNDS):
            # The first client writes hard, with two requests on each connection, and dies. No fault is made.
            first = [Disk(uri) for _ in range(CONNECTIONS)]
            places = [n * WRITE_MIB * MIB for n in range(2 * CONNECTIONS)]
            for n, place in enumerate(places):
                send_only(first[n % CONNECTIONS], place, old)
            if CONTROL:  # It waits for its answers.
                for disk in first:
                    disk._take(32)
            for disk in first:
                disk.hang_up()

            second, mine = Disk(uri), os.urandom(4096)
            at = places[-1] + WRITE_MIB * MIB - 4096
            second.write(at, mine)
            second.flush()
            time.sleep(2)
            found = second.read(at, 4096)
            second.close()
            if found != mine:
                site.run("stop", "east:f")
                again = Disk(uris(site.run("launch", "east:f", "--disks-only"))["vm", "d"]).read(
                    at, 4096
                )
                whose = (
                    "the dead client's bytes" if found == again == old[-4096:] else "other bytes"
                )
                return (
                    1,
                    f"round {round_}: a write and flush were acknowledged, and the block then held {whose}, also after stop and launch",
                )
        return 0, f"the flushed write stayed in all {ROUNDS} rounds"


report(main)
