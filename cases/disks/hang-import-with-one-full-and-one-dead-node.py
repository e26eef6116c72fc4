"""With one storage node dead and another's disk full, an import goes on through the stand-ins, or is refused promptly because the disk is full."""

import os
import time

from cluster import noise
from storage_site import main
from verdict import (
    SetUpFailed,
    until,
)


def test(s, control):
    s.found("east", "e1", "catalog,link,storage,host")
    for name in ("e2", "e3", "e4"):
        s.join("east", name, "storage")
    s.join("east", "e5", "storage", more=("--capacity", "8MiB"))
    s.settle("east")
    for flock in ("a", "b"):  # these go on past the full node
        if not s.try_import(flock, noise(s.home / "a.raw", 24))[0]:
            raise SetUpFailed("an import failed")
    names = (f"small{n}" for n in range(10_000))

    def top_up():  # small writes take e5's last bytes
        room = min(node["free_bytes"] for node in s.run("status", "east")["nodes"])
        (s.home / "small.raw").write_bytes(os.urandom(max(4096, room // 2)))
        s.try_import(next(names), s.home / "small.raw")
        return room < 2048

    # Each reaches e5 only by chance, so it can take over twenty.
    if not any(until(top_up, 0) for _ in range(100)):
        raise SetUpFailed("e5 did not fill")

    s.stop("e2")
    if control:
        s.stop("e5")  # a worse failure, which the site rides out
    time.sleep(1)
    began = time.monotonic()
    worked, reply = s.try_import("c", noise(s.home / "c.raw", 96), timeout=140)
    took = f"after {time.monotonic() - began:.0f} s"
    if worked:
        return True, f"the import worked {took}"
    return (
        "full" in reply,
        f"three nodes are up with room, and the import failed {took}: {' '.join(reply.split())[:200]}",
    )


main(test)
