"""A saved snapshot's last copy is never deleted, also if the node ran for a while on a copy of its packs.

`packs` is copied while the only storage node runs, and the node is later started on that copy. The operator then puts the
original files back, as docs/internals/storage.md says. In the control the copy lacks the pack, and has no short one."""

import os
import shutil
import signal
from contextlib import suppress

from storage_site import StorageSites, main
from verdict import need, until

MIB = 1 << 20


def trial(s: StorageSites, control: bool) -> tuple[bool, str]:
    def start() -> None:
        s.start("s1")
        need(lambda: all(node["up"] for node in s.status("east")["nodes"]), 90, "s1")

    def tables() -> set:
        return set((s.data("s1") / "store/index/tables").iterdir())

    s.site("east", {"c": "catalog,link", "s1": "storage"})
    packs, copy, original = s.data("s1") / "store/packs", s.home / "copy", s.home / "original"
    s.load("east", "early", {"vm": os.urandom(MIB)})
    shutil.copytree(packs, copy, ignore=shutil.ignore_patterns("*") if control else None)
    truth = os.urandom(4 * MIB)
    s.load("east", "f", {"vm": truth})
    before = tables()
    need(lambda: tables() - before, 120, "the idle node to save its index")
    s.stop("s1", how=signal.SIGTERM)
    packs.rename(original)
    copy.rename(packs)
    start()
    need(lambda: not s.attempt("verify", "east:f@one")[0], 0, "the copy to lack the snapshot")
    s.stop("s1", how=signal.SIGTERM)
    shutil.copytree(original, packs, dirs_exist_ok=True)
    samples = [truth[at : at + 64] for at in range(0, len(truth), MIB // 4)]

    def deleted() -> int:
        """How many samples are in no pack. Zero if the packs changed meanwhile."""
        listed = sorted(packs.iterdir())
        with suppress(FileNotFoundError):
            stored = b"".join(pack.read_bytes() for pack in listed)
            return sum(it not in stored for it in samples) * (listed == sorted(packs.iterdir()))
        return 0

    def is_whole() -> bool:
        return s.attempt("verify", "east:f@one")[0]

    need(lambda: not deleted(), 0, "all the data to be back")
    start()
    until(lambda: is_whole() or deleted(), 90, 0.5)
    if is_whole():
        return s.export("east:f@one") == {"vm": truth}, "the snapshot verifies, and was compared"
    saw = f"{deleted()} of {len(samples)} samples that were put back have been deleted"
    return False, f"{saw}; {s.attempt('verify', 'east:f@one')[1]}"


main(trial)
