"""A site must come back by itself after more disks were written than its storage nodes may open files.

Each written disk has a journal segment, and a storage node keeps every segment's file open. Here the
nodes may open 512 files, and each of 600 disks gets one flushed write of 4 KiB. Writes may wait, and
the launch may be refused. But once the clients have gone, the site must answer again, and confirmed
writes must read back. The control writes to 200 disks.
"""
# Takes 3 minutes

import os
import resource
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from cluster import cluster, uris
from nbd import Disk, NbdError
from verdict import CONTROL, conclude, until

OPEN_FILES, VMS, DISKS = 512, 60, 10
PATIENCE_S = 150  # A fold is due after 30 s, and its segment goes a minute later.


def check() -> tuple[bool, str]:
    with cluster("--nodes", 3, "--hosts", 1, "--cache", "16MiB") as c:
        for node in c.nodes("east", "storage"):
            resource.prlimit(node["pid"], resource.RLIMIT_NOFILE, (OPEN_FILES, OPEN_FILES))
        image = c.scratch / "disk.raw"
        image.write_bytes(os.urandom(65536))
        vms = {f"v{v}": {f"d{d}": image for d in range(DISKS)} for v in range(VMS)}
        c.load("east", "shop", vms, "base")
        if not c.works("launch", "east:shop", "--disks-only"):
            return c.works("status", "east"), "the launch was refused"
        disks = list(uris(c.run("show", "east:shop")).values())[: 200 if CONTROL else None]
        confirmed = {}

        def write(uri: str) -> None:
            try:
                with closing(Disk(uri, timeout=10)) as disk:
                    disk.write(0, data := os.urandom(4096))
                    disk.flush()
                    confirmed[uri] = data
            except (OSError, NbdError):
                pass

        with ThreadPoolExecutor(200) as pool:
            list(pool.map(write, disks))
        saw = f"{len(confirmed)} of {len(disks)} writes were confirmed"

        if not until(lambda: c.works("snapshot", "east:shop", timeout=30), PATIENCE_S, 2):
            used = [len(os.listdir(f"/proc/{n['pid']}/fd")) for n in c.nodes("east", "storage")]
            status = "answers" if c.works("status", "east", timeout=10) else "does not answer"
            return False, (
                f"{saw}; {PATIENCE_S} s after the last client left no snapshot works, "
                f"`status` {status}, and the storage nodes have {used} files open"
            )
        for uri, data in confirmed.items():
            with closing(Disk(uri)) as disk:
                if disk.read(0, 4096) != data:
                    return False, f"{saw}, and one of them is gone"
        return True, f"{saw}, the site works, and they all read back"


conclude(check)
