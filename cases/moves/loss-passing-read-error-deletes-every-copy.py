"""A snapshot reads back once a few seconds of read errors on the storage nodes' disks are over, since no disk lost a byte."""

import signal
import time

from read_errors import fail_pack_reads, load_on
from sites_by_hand import main
from verdict import SetUpFailed

STORES = ["s1", "s2", "s3"]


def trial(s, control):  # In the control the reads fail with ETIMEDOUT instead of EIO.
    image = load_on(s, STORES, mib=8)
    tracers = []
    try:
        for name in STORES:
            tracers.append(fail_pack_reads(s, name, "ETIMEDOUT" if control else "EIO"))
        time.sleep(1.5)
        s.attempt("export", "east:f@one", s.home / "out", timeout=3)
    finally:
        for tracer in tracers:
            tracer.send_signal(signal.SIGTERM)
            tracer.wait()
    failed = [(s.home / f"{name}.trace").read_text().count("INJECTED") for name in STORES]
    if not all(failed):
        raise SetUpFailed(f"reads that failed: {failed}")
    s.stop(*STORES)
    for name in STORES:
        s.start(name)
    time.sleep(8)
    try:
        ok, out = s.export("east:f@one") == {"vm": image}, "right"
    except Exception as error:
        ok, out = False, error
    status = s.status("east")
    return (
        ok,
        f"{failed} reads failed. With the disks well and the nodes restarted, export: {out}; {status['state']}, damaged {status['damaged']}",
    )


main(trial)
