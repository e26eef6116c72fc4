"""A restore of the catalog keeps a running disk's flushed writes, also if it has streamed 48 MiB since the backup.

One write is flushed before the backup, and one after the stream. In the control there is no stream."""

import os
from contextlib import closing

from cluster import uris
from nbd import Disk
from partitioned_sites import jobs_end
from sites_by_hand import Sites, main

BLOCK, MIB, STREAM_MIB = 4096, 1 << 20, 48


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def connect() -> closing[Disk]:
        return closing(Disk(*uris(s.run("launch", "east:shop", "--disks-only")).values(), 60))

    s.site("east", {"e1": "catalog,link", "s1": "storage", "h1": "host"})
    s.load("east", "shop", {"a": bytes((STREAM_MIB + 1) * MIB)})
    flushed = {0: os.urandom(BLOCK), BLOCK: os.urandom(BLOCK)}
    with connect() as disk:
        disk.write(0, flushed[0])
        disk.flush()
        s.run("site", "backup", "east", "backup.json")
        stream = os.urandom(STREAM_MIB * MIB // 3)
        for at in () if control else range(MIB, STREAM_MIB * MIB, len(stream)):
            disk.write(at, stream)
            s.run("snapshot", "east:shop")
        disk.write(BLOCK, flushed[BLOCK])
        disk.flush()
    s.stop("e1")
    s.restore("e1", "backup.json")
    s.start("e1")
    s.settle("east")
    jobs_end(s, "east")
    with connect() as disk:
        gone = [at for at, data in flushed.items() if disk.read(at, BLOCK) != data]
    return not gone, f"the flushed writes at {gone} are gone"


main(trial)
