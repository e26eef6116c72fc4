"""An export to `out/` succeeds, also if another to `out/VM/` runs meanwhile. No name of theirs is the same."""

import signal

from client_tools import SMALL, finish, start
from cluster import cluster
from two_sites import make
from verdict import CONTROL, conclude, need


def check():  # In the control the second goes to `out/b/`, which is no VM's folder.
    with cluster(*SMALL) as c:
        make(c, "shop", mib=128)
        make(c, "a", mib=1)
        out = c.scratch / "out"
        first = start(c, "export", "east:shop", out)
        try:
            need(lambda: list(out.glob("a/.partial-*")), 60, "the first export", 0.001)
            first.send_signal(signal.SIGSTOP)
            need(lambda: not (out / "a/d.raw").exists(), 0, "an unfinished export")
            c.run("export", "east:a", out / ("b" if CONTROL else "a"))
        finally:
            first.send_signal(signal.SIGCONT)
        status, said = finish(first)
        return status == 0, f"the first export exited with {status}: {said.get('error')}"


conclude(check)
