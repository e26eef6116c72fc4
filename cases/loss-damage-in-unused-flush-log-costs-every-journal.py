# Expected to fail: see the README's known issues.
"""Damage to a part of the flush log that holds no write costs no disk its journal, after a clean stop that
left every segment's own file whole. In the control nothing is damaged."""

import os
import signal
import time

from cluster import uris
from nbd import Disk, NbdError
from sites_by_hand import main
from verdict import SetUpFailed, need, until

STORES = [f"s{n + 1}" for n in range(int(os.environ.get("STORES", 1)))]
PAGE = 4096


def trial(s, control):
    s.site("east", {"c": "catalog,link", "h": "host", **dict.fromkeys(STORES, "storage")})
    disks, truth = {}, {}
    for flock in ("quiet", "busy"):
        s.load("east", flock, {"vm": os.urandom(1 << 20)})
        disks[flock] = Disk(*uris(s.run("launch", f"east:{flock}", "--disks-only")).values(), 30)

    def flush(flock):
        truth[flock] = os.urandom(PAGE)
        disks[flock].write(0, truth[flock])
        disks[flock].flush()

    flush("quiet")  # Its one write is synced in its own file, before there is a log.
    logs = [s.home / name / "data/journal.flushes" for name in STORES]
    need(lambda: [flush("busy") for _ in range(10)] and all(map(os.path.exists, logs)), 60, "logs")
    time.sleep(0.5)
    flush("busy")
    s.stop("h", how=signal.SIGTERM)
    s.stop(*STORES, how=signal.SIGTERM)
    for log in logs:
        if (last := log.read_bytes().find(truth["busy"][:64])) < 0:
            raise SetUpFailed("the write is not in the flush log")
        with log.open("r+b") as file:  # The two pages after the two of the last flush.
            os.pwrite(file.fileno(), bytes(0 if control else 2 * PAGE), (last // PAGE + 2) * PAGE)
    for name in (*STORES, "h"):
        s.start(name)
    need(lambda: all(node["up"] for node in s.status("east")["nodes"]), 60, "the nodes")
    saw = {}

    def reads_back(flock):
        done, reply = s.attempt("launch", f"east:{flock}", "--disks-only", timeout=30)
        try:
            is_whole = done and Disk(*uris(reply).values(), 10).read(0, PAGE) == truth[flock]
        except (NbdError, OSError) as error:
            done, is_whole, reply = False, False, repr(error)
        saw[flock] = ("whole" if is_whole else "STALE BYTES") if done else reply
        return is_whole

    return bool(until(lambda: all([reads_back(flock) for flock in truth]), 15, 1)), str(saw)


main(trial)
