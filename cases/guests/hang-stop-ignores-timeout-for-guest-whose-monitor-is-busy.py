"""`stop --timeout` fails in time, and boots the other guests again, if a QEMU has yet to answer a restarted agent.

In the control that QEMU is paused only once it has answered."""

import os
import signal
import time

from bios_disks import await_nodes, flock_of
from real_guests import console, killing_qemus, qemus, shown, vm
from sites_by_hand import main
from verdict import need, until


def trial(s, control):
    s.site("east", {"e": "catalog,link,storage", "h": "host"})
    (s.home / "f.toml").write_text(flock_of(vm(s.home, "db"), vm(s.home, "web")))
    s.run("import", "f.toml", "east")
    s.run("launch", "east:f", "--vm", "db")
    [db] = qemus(s, b"virtio-blk")
    s.run("launch", "east:f")
    need(lambda: "FLOCK-READY" in console(s, "east:f", "web")(), 120, "web")
    s.stop("h")  # First, since the kernel hangs up on a paused process that loses its parent.
    if not control:
        os.kill(db, signal.SIGSTOP)
    s.start("h")
    need(lambda: shown(s, "east:f", "web")["state"] == "running", 60, "the agent")
    await_nodes(s)
    time.sleep(12)  # For its test of KVM.
    os.kill(db, signal.SIGSTOP)
    _, said = s.attempt("stop", "east:f", "--timeout", "5s", timeout=45)
    is_back = until(lambda: shown(s, "east:f", "web")["state"] == "running", 10)
    state = shown(s, "east:f", "web")["state"]
    return is_back and said != "no answer in time", f"stop: {said}; web is {state}"


main(killing_qemus(trial))
