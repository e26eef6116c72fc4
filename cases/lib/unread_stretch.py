"""A site whose only storage node cannot replay a stretch of its log, and is then drained."""

import os

from bad_sectors import prepare, spoil
from verdict import need, until

NEW = ["n1", "n2", "n3"]


def grow_site(sites):
    """Returns the list of bad sectors, the environment that heeds it, and the image."""
    sectors, library = prepare(sites)
    faulty = {"LD_PRELOAD": str(library)}
    sites.site("east", {"c": "catalog,link", "old": "storage"})
    image = {"vm": os.urandom(2 << 20)}
    sites.load("east", "f", image)
    sites.stop("old")
    pack = max(sites.data("old").glob("store/packs/*"), key=lambda it: it.stat().st_size)
    spoil(sectors, [(pack, 1 << 20)])
    sites.start("old", env=faulty)
    need(lambda: "cannot read a part of the log" in sites.log("old"), 20, "the failed replay")
    for name in NEW:
        sites.join("east", name, "storage")
    need(lambda: all(" started " in sites.log(name) for name in NEW), 60, "the new nodes")
    return sectors, faulty, image


def remove_and_read(sites, sectors, image, drained, said):
    removed = drained and sites.attempt("node", "remove", "east", "old")[0]
    state = sites.status("east")["state"]

    sectors.unlink(missing_ok=True)
    is_kept = bool(until(lambda: sites.export("east:f@one") == image, 30, 2))
    return is_kept, (
        f"drained: {drained or said}, removed: {removed}, status: {state}; "
        f"with the disk well again: {sites.attempt('verify', 'east:f@one')[1]}"
    )
