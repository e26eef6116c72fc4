"""Flushed writes are there after a start of the storage nodes at which two reads of each journal file failed and the rest worked.

WHEN=1 fails only the first read instead, which keeps the files but has the writes reported as gone."""

import os
import signal
import time
from pathlib import Path

from cluster import uris
from nbd import Disk
from read_errors import start_failing
from sites_by_hand import main
from verdict import until

STORES = ["s1", "s2", "s3"]
HIT, WHEN = STORES[: int(os.environ.get("HIT", 3))], os.environ.get("WHEN", "2..3")


def trial(s, control):  # In the control the reads fail with ETIMEDOUT instead of EIO.
    s.site("east", {"c": "catalog,link", "h": "host", **dict.fromkeys(STORES, "storage")})
    s.load("east", "f", {"vm": os.urandom(1 << 20)})
    uri = uris(s.run("launch", "east:f", "--disks-only"))["vm", "root"]
    disk, data = Disk(uri), os.urandom(1 << 16)
    disk.write(0, data)
    disk.flush()
    s.stop("h", *STORES)  # A power cut.

    def segments():
        return [len(list((s.home / name / "data/journal").glob("*.segment"))) for name in STORES]

    before = segments()
    for name in STORES:
        if name not in HIT:
            s.start(name)
            continue
        (segment,) = (s.home / name / "data/journal").glob("*.segment")
        error = f"{'ETIMEDOUT' if control else 'EIO'}:when={WHEN}"
        s.nodes[name]["process"] = start_failing(s, name, segment, "pread64,read", error, "-D")
    time.sleep(3)
    # The fault ends. A node that has exited starts again, as under the packaged unit.
    for name in HIT:
        if s.exit_status(name) is None:
            tracer = int(
                Path(f"/proc/{s.nodes[name]['process'].pid}/status")
                .read_text()
                .split("TracerPid:")[1]
                .split()[0]
            )
            if tracer:
                os.kill(tracer, signal.SIGKILL)
        else:
            s.start(name)
    after, saw = segments(), []
    s.start("h")

    def reads():
        try:
            saw.append("right" if Disk(uri, 10).read(0, len(data)) == data else "STALE BYTES")
        except Exception as error:
            saw.append(repr(error))
        return saw[-1] in ("right", "STALE BYTES")

    until(reads, 15)
    first, problems = saw[-1], s.status("east")["problems"]
    if first != "right":
        s.stop(*STORES)
        for name in STORES:
            s.start(name)
        time.sleep(5)
        s.attempt("launch", "east:f", "--disks-only", timeout=20)
        until(reads, 5)
    return first == "right", (
        f"segments {before} -> {after}; read: {first}; status: {problems}; error: {s.run('show', 'east:f')['vms'][0]['error']}; "
        f"after one more restart and a launch: {saw[-1]}, segments {segments()}"
    )


main(trial)
