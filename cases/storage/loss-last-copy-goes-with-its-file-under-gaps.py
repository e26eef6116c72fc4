"""The only copy of a chunk lies in a stretch that a start could not replay. It is taken in once the stretch reads again,
also if the folder `store/gaps` has been deleted meanwhile.

Needs cc. In the control the folder stays."""

import os
import shutil

from bad_sectors import prepare, spoil
from sites_by_hand import Sites, main
from verdict import need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    sectors, library = prepare(s)
    s.site("east", {"c": "catalog,link", "s1": "storage"})
    image, store = {"vm": os.urandom(2 << 20)}, s.home / "s1/data/store"
    s.load("east", "f", image)
    s.stop("s1")
    spoil(sectors, [(max(store.glob("packs/*"), key=lambda it: it.stat().st_size), 1 << 20)])
    shutil.rmtree(store / "index")  # So that it replays its whole log.
    s.start("s1", env={"LD_PRELOAD": str(library)})
    need(lambda: "cannot read a part of the log" in s.log("s1"), 20, "the failed replay")

    def has_checkpoint() -> bool:
        """The index's version files are rewritten after a new table is whole."""
        tables = [it.stat().st_mtime_ns for it in store.glob("index/tables/*")]
        return bool(tables) and (store / "index/current").stat().st_mtime_ns >= max(tables)

    need(has_checkpoint, 90, "a checkpoint that passes the stretch", 0.5)
    s.stop("s1", how=15)
    if not control:
        shutil.rmtree(store / "gaps")
    sectors.unlink()
    s.start("s1")
    is_whole = bool(until(lambda: s.export("east:f@one") == image, 45, 2))
    return is_whole, f"with the disk well again: {s.attempt('verify', 'east:f@one')[1]}"


main(trial)
