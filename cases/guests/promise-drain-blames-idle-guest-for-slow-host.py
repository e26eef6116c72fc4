"""A drain moves an idle guest, although its host is so slow that each answer of QEMU takes 0.1 s.

In the control it takes 1 ms."""

import subprocess
import time

from real_guests import console, killing_qemus, qemus, vm
from sites_by_hand import main
from verdict import need


def trial(s, control):
    s.site("east", {"e": "catalog,link,storage", "h1": "host"})
    (s.home / "f.toml").write_text('name = "f"\n' + vm(s.home, "a", script="echo IDLE"))
    s.run("import", "f.toml", "east")
    s.run("launch", "east:f")
    s.join("east", "h2", "host")
    s.settle("east")
    need(lambda: "IDLE" in console(s, "east:f", "a")(), 120, "the guest's boot")
    delay = f"inject=sendmsg:delay_enter={1000 if control else 100_000}"
    (qemu,) = qemus(s)
    slow = subprocess.Popen(
        ["strace", "-qq", "-o", "/dev/null", "-p", str(qemu), "-e", "trace=sendmsg", "-e", delay]
    )
    try:
        time.sleep(1)
        is_drained, said = s.attempt("node", "drain", "east", "h1", "--wait")
    finally:
        slow.terminate()
    return is_drained, f"the drain: {said}"


main(killing_qemus(trial))
