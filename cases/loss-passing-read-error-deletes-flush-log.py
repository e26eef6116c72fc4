# Expected to fail: see the README's known issues.
"""Flushed writes outlive a power cut, also if one page of the flush log gives a read error at the next start and
reads well afterwards. The disk may wait while the error lasts.

Needs root and cc. STORES=3 has three storage nodes, each with that error. In the control no read fails."""

import os
import time

import bad_sectors
from cluster import uris
from nbd import Disk, NbdError
from storage_site import main
from verdict import SetUpFailed, enter_namespace, need, until

STORES = [f"s{n + 1}" for n in range(int(os.environ.get("STORES", 1)))]
BLOCK, BLOCKS = 4096, 40


def trial(s, control):
    sectors, library = bad_sectors.prepare(s)
    for name in STORES:
        s.mount_disk(name, 768)
    s.site("east", {"c": "catalog,link", "h": "host", **dict.fromkeys(STORES, "storage")})
    s.load("east", "f", {"vm": os.urandom(1 << 20)})
    disk = Disk(*uris(s.run("launch", "east:f", "--disks-only")).values(), 30)
    logs, truth = [s.data(name) / "journal.flushes" for name in STORES], {}

    def flush(block):
        truth[block] = os.urandom(BLOCK)
        disk.write(block * BLOCK, truth[block])
        disk.flush()

    need(lambda: [flush(0) for _ in range(10)] and all(map(os.path.exists, logs)), 60, "the logs")
    time.sleep(0.5)
    for block in range(BLOCKS):
        flush(block)
    s.stop("h")
    s.cut_power(*STORES)

    # The page that has the tenth of the forty writes. No byte of any file is changed.
    places = [(log, log.read_bytes().find(truth[9][:64])) for log in logs]
    if any(at < 0 for _, at in places):
        raise SetUpFailed("the write is not in the flush log")
    bad_sectors.spoil(sectors, [] if control else places)
    for name in STORES:
        s.start(name, env={"LD_PRELOAD": str(library)})

    def are_up():
        return all(it["up"] for it in s.status("east")["nodes"] if it["name"] in STORES)

    until(are_up, 20)
    sectors.unlink()  # The error has passed, and the nodes are started once more for good measure.
    kept = [log.exists() for log in logs]
    s.stop(*STORES)
    for name in (*STORES, "h"):
        s.start(name)
    need(are_up, 60, "the storage nodes")
    saw = []

    def reads_back():
        done, reply = s.attempt("launch", "east:f", "--disks-only", timeout=30)
        try:
            back = done and Disk(*uris(reply).values(), 10)
            stale = done and [at for at in truth if back.read(at * BLOCK, BLOCK) != truth[at]]
        except (NbdError, OSError) as error:
            done, reply = False, repr(error)
        saw.append(f"stale blocks: {stale}" if done else reply)
        return done and not stale

    is_whole = bool(until(reads_back, 15, 1))
    return is_whole, f"flush logs kept: {kept}; status: {s.status('east')['state']}; {saw[-1]}"


enter_namespace(own_network=False)
main(trial)
