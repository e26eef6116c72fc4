"""Collection frees space while two storage nodes, both up, cannot reach each other."""

import os
import time

from partitioned_sites import main


def trial(s, control):  # The control cuts one of the two off from every node.
    s.found("east", "c", "catalog,link")
    for n in range(1, 7):
        s.join("east", f"s{n}", "storage")
    s.settle("east")
    s.load("east", "kept", {"vm": os.urandom(64 << 20)})
    s.load("east", "gone", {"vm": os.urandom(16 << 20)})
    s.settle("east")
    s.run("rm", "east:gone", "--yes")
    s.cut(["s6"], [name for name in s.nodes if name != "s6"] if control else ["s5"])
    time.sleep(6)
    freed, errors = 0, []
    for _ in range(3):
        ok, out = s.attempt("gc", "east", timeout=150)
        freed, errors = freed + (out["bytes_freed"] if ok else 0), errors + [out] * (not ok)
    status = s.status("east")
    return (
        freed >= 16 << 20,
        f"three cycles freed {freed} bytes, and {len(errors)} failed {errors[-1:]}; status: {status['state']} {status['problems']}",
    )


main(trial)
