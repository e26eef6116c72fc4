"""Large writes to one place and a small one, then a backup, a fold, collection and a restore."""

import os

from cluster import uris
from nbd import Disk
from partitioned_sites import jobs_end

MIB = 1 << 20
LARGE = 2 * MIB


def trial(small_at, sites, control):  # The control collects nothing.
    sites.site(
        "east",
        {"e1": "catalog,link", "s1": "storage", "s2": "storage", "s3": "storage", "h1": "host"},
    )
    truth = bytearray(8 * MIB)
    sites.load("east", "shop", {"a": bytes(truth)})
    disk = Disk(*uris(sites.run("launch", "east:shop", "--disks-only")).values())

    def flush(offset, length):
        truth[offset : offset + length] = data = os.urandom(length)
        disk.write(offset, data)
        disk.flush()

    for _ in range(5):
        flush(0, LARGE)
    flush(small_at, 4096)
    sites.run("site", "backup", "east", "backup.json")
    sites.run("snapshot", "east:shop@folded")
    for _ in range(0 if control else 3):
        sites.run("gc", "east")
    disk.close()
    sites.stop("h1")
    sites.stop("e1")
    sites.restore("e1", "backup.json")
    sites.start("e1")
    sites.start("h1")
    sites.settle("east")
    jobs_end(sites, "east")
    disk = Disk(*uris(sites.run("launch", "east:shop", "--disks-only")).values())
    wrong = [at for at in range(8) if disk.read(at * MIB, MIB) != truth[at * MIB :][:MIB]]
    problems = sites.status("east")["problems"]
    return (
        not wrong,
        f"MiBs that lack writes flushed before the backup: {wrong}; problems: {problems}",
    )
