"""A voter that is killed while it writes its file again, after a read error, deletes the unfinished copy at its next start.

Needs cc. In the control it is left to finish."""

import os
import threading
import time

import bad_sectors
from sites_by_hand import main
from verdict import need


def trial(s, control):
    def work():
        while s.attempt("snapshot", "east:wide", timeout=10)[0] and not done.is_set():
            pass

    def copies():
        return [it for it in folder.glob("*/catalog.redb") if it.stat().st_size]

    sectors, library = bad_sectors.prepare(s)
    s.site("east", {"c": "catalog,link,storage"})
    s.stop("c"), s.start("c", env={"LD_PRELOAD": str(library)}), s.settle("east")
    folder, done = s.home / "c/data/catalog", threading.Event()
    file = folder / "catalog.redb"
    s.load("east", "wide", {f"vm{n}": os.urandom(4096) for n in range(400)})
    (s.home / "spoilt").hardlink_to(file)  # So that no other file gets its inode.
    bad_sectors.spoil(sectors, [(file, at) for at in range(0, 1 << 20, 4096)])
    threading.Thread(target=work, daemon=True).start()
    need(copies, 120, "the rewrite", 0.001)
    if control:
        need(lambda: s.exit_status("c"), 60, "its end")
    s.stop("c")
    done.set()
    sectors.write_text("")
    s.start("c"), s.settle("east"), s.run("gc", "east")
    time.sleep(3)
    left = {str(it.relative_to(folder)): it.stat().st_size for it in copies()}
    return not left, f"left in the catalog's folder: {left}"


main(trial)
