"""`restore --vm` gives `missing_bytes` if it replaces a whole disk with one that has holes.

The control restores the whole flock.
"""

from salvaged import slow_pair
from two_sites import attempt, make, put
from verdict import CONTROL, conclude, need

MIB = 16


def check() -> tuple[bool, str]:
    with slow_pair() as c:
        make(c, mib=MIB)
        c.run("move", "east:shop", "west", "--disks-only")
        c.dev("link", "cut")
        c.run("salvage", "west:shop", "--force")
        c.run("snapshot", "west:shop@holed")
        put(c, "west:shop", b"x" * (MIB << 20))
        c.run("stop", "west:shop")
        need(lambda: not c.run("show", "west:shop")["missing_bytes"], 30, "a whole disk")
        reply, error = attempt(c, "restore", "west:shop@holed", *([] if CONTROL else ["--vm", "a"]))
        if error:
            return True, f"the restore is refused: {error}"
        missing = need(lambda: c.run("show", "west:shop")["missing_bytes"], 30, "the holes")
        return bool(reply.get("missing_bytes")), f"{missing} bytes are missing; it said {reply}"


conclude(check)
