# Expected to fail: see the README's known issues.
"""A node that lost its seat to a passing disk fault is a spare again once mended, and replaces a voter that dies.

Its catalog's syncs fail until it is replaced. In the control it is paused for that time instead. Needs strace."""
# Takes 3 minutes

import signal
import subprocess
import time

from sites_by_hand import main
from verdict import need, until

PATIENCE = 90


def trial(s, control):
    s.site("east", {"c1": "catalog,storage,link", "s2": "storage", "s3": "storage"})
    need(lambda: s.voters("c1") == ["c1", "s2", "s3"], 60, "three voters")
    s.join("east", "s4", "storage")
    s.settle("east")

    if control:
        s.signal("s3", signal.SIGSTOP)
    else:
        pid, file = s.nodes["s3"]["process"].pid, s.home / "s3/data/catalog/catalog.redb"
        fail = ["-e", "trace=fdatasync", "-e", "inject=fdatasync:error=EIO"]
        tracer = subprocess.Popen(
            ["strace", "-qqf", "-o", "/dev/null", "-p", str(pid), "-P", file, *fail]
        )
    try:
        need(lambda: s.token("east") and s.voters("c1") == ["c1", "s2", "s4"], 100, "s4's seat", 1)
    finally:
        if control:
            s.signal("s3", signal.SIGCONT)
        else:
            tracer.terminate()
            tracer.wait()
    s.settle("east")

    s.stop("s2")
    began = time.time()
    until(lambda: "s3" in s.voters("c1"), PATIENCE)
    saw = f"{time.time() - began:.0f} s after s2 died the voters are {s.voters('c1')}"
    s.stop("s4")
    works, reply = s.attempt("node", "token", "east", timeout=25)
    return works, f"{saw}; with s4 dead too, a change {'works' if works else f'fails: {reply}'}"


main(trial)
