# Expected to fail: see the known issues in the README.
"""A site does not refuse a copy for lack of room while it would fit in the space that `gc` has reported as freed."""

import os
import time

from cluster import noise
from storage_site import main
from verdict import (
    SetUpFailed,
)


def test(s, control):
    capacity = ("--capacity", "128MiB")  # 112 MiB may hold chunks
    s.found("east", "e1", "catalog,link,storage,host", more=capacity)
    s.join("east", "e2", "storage", more=capacity)
    s.join("east", "e3", "storage", more=capacity)
    s.found("west", "w1", "catalog,link,storage")
    s.settle("east")
    s.settle("west")
    s.run("site", "pair", "east", "west")
    # The newer snapshot has lost a sixth of the older one's data, evenly spread.
    parts = [(os.urandom(640 << 10), os.urandom(120 << 10)) for _ in range(144)]
    old, new = s.home / "old.raw", s.home / "new.raw"
    old.write_bytes(b"".join(kept + bytes(4096) + gone + bytes(4096) for kept, gone in parts))
    new.write_bytes(b"".join(kept + bytes(128 << 10) for kept, _ in parts))
    if not ((control or s.try_import("old", old)[0]) and s.try_import("new", new)[0]):
        raise SetUpFailed("an import failed")
    if not control:
        s.run("rm", "east:old", "--yes")
    freed = sum(s.run("gc", "east")["bytes_freed"] for _ in range(3))
    node = s.run("status", "east")["nodes"][0]
    before = f"gc freed {freed >> 20} MiB over three copies, leaving {node['stored_bytes'] >> 20} MiB of 112 on each node"

    if not s.try_import("more", noise(s.home / "more.raw", 14), site="west")[0]:
        raise SetUpFailed("an import failed")
    for attempt in range(1, 4):
        worked, reply = s.attempt("copy", "west:more@s1", "east", timeout=40)
        if worked:
            return True, f"{before}; copying 14 MiB worked at attempt {attempt}"
        for _ in range(3):
            s.run("gc", "east")
        time.sleep(8)
    nodes = s.run("status", "east")["nodes"]
    dead = [(n["disk_bytes"] - n["stored_bytes"]) >> 20 for n in nodes]
    return (
        False,
        f"{before}; copying 14 MiB failed three times with gc between; dead MiB={dead}: {' '.join(reply.split())[-190:]}",
    )


main(test)
