"""An import that is acknowledged reads back, also if the power failed just after a node found that it cannot read one of its chunks.

Needs cc and strace. The cut takes the list of unreadable copies unless it and its folder were synced. In the control it takes nothing."""

import os
import subprocess
import time

import bad_sectors
from sites_by_hand import main
from verdict import need, until


def trial(s, control):
    image, sectors = os.urandom(8 << 20), bad_sectors.found(s, ["s"])
    store, trace = s.home / "s/data/store", s.home / "syncs"
    s.load("east", "first", {"vm": image})
    time.sleep(25)  # A start would read whatever the index has yet to save.
    watch = ["strace", "-fy", "-o", trace, "-e", "trace=fsync,fdatasync", "-p"]
    with subprocess.Popen([*watch, str(s.nodes["s"]["process"].pid)], stderr=subprocess.PIPE) as it:
        try:
            need(lambda: b"attached" in it.stderr.readline(), 0, "strace")
            bad_sectors.spoil(sectors, bad_sectors.places_of(s, ["s"], image[:64]))
            need(lambda: not s.attempt("verify", "east:first")[0], 0, "`verify` to fail")
        finally:
            s.stop("s")
    synced = trace.read_text()
    is_durable = f"{store}>" in synced and any(f"{store}/{n}" in synced for n in ("unread", ".tmp"))
    if not control and not is_durable:
        (store / "unreadable").unlink()
    s.start("s", env={"LD_PRELOAD": str(sectors.with_suffix(".so"))})
    need(lambda: s.run("gc", "east"), 60, "a cycle"), s.run("gc", "east")
    s.load("east", "second", {"vm": image})
    reads = until(lambda: s.export("east:second@one") == {"vm": image}, 10, 1)
    return bool(reads), f"list synced: {is_durable}; the new import reads back: {bool(reads)}"


main(trial)
