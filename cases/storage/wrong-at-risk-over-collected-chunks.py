"""One node that returns without a pack leaves the site healthy after repair, even if the others collected some of that pack's chunks meanwhile."""

import time

from cluster import noise
from storage_site import main
from verdict import (
    SetUpFailed,
)


def test(s, control):
    s.site("east", {"e1": "catalog,link,storage,host", "e2": "storage", "e3": "storage"})
    if not all(s.try_import(flock, noise(s.home / "a.raw", 8))[0] for flock in ("old", "kept")):
        raise SetUpFailed("an import failed")
    s.settle("east")
    s.run("gc", "east")
    s.stop("e3")
    if not control:
        s.run("rm", "east:old", "--yes")
    for _ in range(3):
        s.run("gc", "east")
    for pack in (s.data("e3") / "store" / "packs").iterdir():
        pack.unlink()
    s.start("e3")

    end = time.monotonic() + 45
    while not (status := s.run("status", "east"))["healthy"] and time.monotonic() < end:
        time.sleep(1)
    copies = s.run("verify", "east:kept@s1")["copies_min"]
    return status["healthy"], (
        f"the snapshot has {copies} copies of every chunk; status says state={status['state']} "
        f"damaged={status['damaged']} problems={status['problems']}"
    )


main(test)
