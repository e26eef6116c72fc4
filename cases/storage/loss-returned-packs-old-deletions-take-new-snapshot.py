"""Putting packs back never costs a saved snapshot.

An image is imported, deleted and collected. The only storage node then starts once without its `store` folder, and the image is
imported again. To get its other flock back, the operator stops the node and puts the old packs into `packs`, as
docs/internals/storage.md says. In the control the first import is of another image."""

import os
import shutil
import signal

from storage_site import StorageSites, main
from verdict import need, until

MIB = 1 << 20


def trial(s: StorageSites, control: bool) -> tuple[bool, str]:
    def start() -> None:
        s.start("s1")
        need(lambda: all(node["up"] for node in s.status("east")["nodes"]), 90, "s1")

    def is_collected() -> bool:
        s.run("gc", "east")
        return s.status("east")["stored_bytes"] < 8 * MIB + MIB // 2

    def is_whole(flock: str) -> bool:
        return s.attempt("verify", f"east:{flock}@one")[0]

    s.site("east", {"c": "catalog,link", "s1": "storage"})
    store, away, truth = s.data("s1") / "store", s.home / "away", os.urandom(MIB)
    s.load("east", "trial", {"vm": os.urandom(MIB) if control else truth})
    s.stop("s1", how=signal.SIGTERM)  # Each start begins a pack.
    start()
    s.load("east", "kept", {"vm": os.urandom(8 * MIB)})
    s.run("rm", "east:trial", "--yes")
    need(is_collected, 120, "the first import to be collected", 1)
    s.stop("s1", how=signal.SIGTERM)
    store.rename(away)
    start()
    s.load("east", "f", {"vm": truth})
    need(lambda: s.export("east:f@one") == {"vm": truth}, 0, "the new snapshot to read back")
    s.stop("s1", how=signal.SIGTERM)
    shutil.copytree(away / "packs", store / "packs", dirs_exist_ok=True)
    start()
    need(lambda: is_whole("kept"), 90, "the old packs to be taken in", 0.5)
    if until(lambda: is_whole("f"), 30, 0.5):
        return s.export("east:f@one") == {"vm": truth}, "the snapshot verifies, and was compared"
    return False, f"the new snapshot is lost: {s.attempt('verify', 'east:f@one')[1]}"


main(trial)
