"""A guest that a live move is slowing under QEMU 9 or later runs on unslowed, with no agent, if its agent is
killed while QEMU is stopped. With --control the move is cancelled instead."""

import os
import signal
from pathlib import Path

from cluster import cluster
from newer_qemu import newer_qemu, restart_hosts
from real_guests import console, load, qemus, vm
from verdict import CONTROL, conclude, need, until

SCRIPT = "while :; do dd if=/dev/urandom of=/heap bs=1M count=24 conv=notrunc 2> /dev/null; done"


def check() -> tuple[bool, str]:
    nodes = "--nodes", 1, "--link-nodes", 1, "--hosts", 1
    with cluster(*nodes, "--link", "20mbit", "--cache", "64MiB") as c:
        for site in "east", "west":
            restart_hosts(c, site, qemu=newer_qemu())
        load(c, "east", "f", vm(c.scratch, "a", script=SCRIPT, memory="160MiB"))
        c.run("launch", "east:f")
        need(lambda: "FLOCK-READY" in console(c, "east:f", "a")(), 120, "the guest")
        (qemu,), (host,) = qemus(c), c.nodes("east", "host")

        def is_stopped() -> bool:
            return Path(f"/proc/{qemu}/stat").read_text().rsplit(") ", 1)[1].startswith("T")

        job = c.run("move", "east:f", "west", "--live", "--detach")["job"]
        need(is_stopped, 400, "the guest to be slowed", 0.003)
        if CONTROL:
            c.run("job", "cancel", job)
        else:
            os.kill(host["pid"], signal.SIGKILL)
        runs = bool(until(lambda: qemu in qemus(c) and not until(is_stopped, 2, 0.003), 10))
        return runs, f"its QEMU lives and is no longer stopped: {runs}"


conclude(check)
