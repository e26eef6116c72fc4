# Expected to fail: Storage that stops during a `disk resize` holds the whole guest until it is back.
"""Growing a disk does not hold a whole guest that has a write waiting for storage, which has stopped just
before the guest's QEMU is told. The control makes no resize."""

import os
import signal

from client_tools import start
from cluster import cluster
from real_guests import console, kill_qemus, load, qemus, vm
from verdict import CONTROL, conclude, need, until

SCRIPT = "while sleep 0.2; do echo TICK; done"


def check() -> tuple[bool, str]:
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        load(c, "east", "f", vm(c.scratch, "a", "flock=write", script=SCRIPT))
        c.run("launch", "east:f")
        log = console(c, "east:f", "a")
        need(lambda: "FLOCK-WROTE" in log(), 400, "the guest")
        (qemu,), (storage,) = qemus(c), c.nodes("east", "storage")

        def size() -> int:
            return int(c.run("show", "east:f")["vms"][0]["disks"][0]["size"])

        def ticks() -> bool:
            before = log().count("TICK")
            return bool(until(lambda: log().count("TICK") > before + 2, 20))

        # Paused, QEMU takes the agent's commands only once storage has stopped.
        os.kill(qemu, signal.SIGSTOP)
        resize = None if CONTROL else start(c, "disk", "resize", "east:f", "a", "root", "1GiB")
        try:
            need(lambda: CONTROL or size() == 1 << 30, 200, "the new size")
            until(lambda: resize and resize.poll() is not None, 5)
            os.kill(storage["pid"], signal.SIGSTOP)
            os.kill(qemu, signal.SIGCONT)
            runs_on = ticks() and ticks()
            return runs_on, f"the guest {'runs on' if runs_on else 'stands still'}"
        finally:
            os.kill(storage["pid"], signal.SIGCONT)
            if resize:
                resize.kill()
            kill_qemus(c)


conclude(check)
