# Expected to fail: see the README's known issues.
"""A QEMU that is held up delays no other guest. That holds too when a restarted agent finds such QEMUs
left over from launches that were stopped by force. With --control the leftovers are not held up."""

import os
import signal
import time

from cluster import cluster, uris
from nbd import Disk, NbdError
from own_libvirt import Libvirt
from real_guests import console, kill_qemus, load, qemus, vm
from verdict import CONTROL, conclude, need, until

NAMES = ["a", "b", "c"]
PATIENCE = 15


def is_served(uri):
    try:
        return Disk(uri, timeout=5).read(0, 4096)
    except (OSError, NbdError):
        return False


def check():
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        load(c, "east", "old", *(vm(c.scratch, name) for name in NAMES))
        load(c, "east", "other", vm(c.scratch, "web"))
        virt = Libvirt(c, c.nodes("east", "host")[0], "old", NAMES)
        try:
            need(lambda: c.works("launch", "east:old", "--disks-only"), 60, "the launch")
            leftovers = qemus(c)
            uri = uris(c.run("launch", "east:other"))["web", "root"]
            said = console(c, "east:other", "web")
            need(lambda: "FLOCK-READY" in said() and is_served(uri), 120, "the other guest")

            host = c.nodes("east", "host")[0]
            c.kill(host)
            for pid in [] if CONTROL else leftovers:
                os.kill(pid, signal.SIGSTOP)
            c.run("stop", "east:old", "--force")
            began = time.monotonic()
            c.dev("start", host["name"])
            until(lambda: is_served(uri), PATIENCE - (time.monotonic() - began))
            shown = c.run("show", "east:other")["vms"][0]
            until(lambda: is_served(uri), 60)
            waited = time.monotonic() - began
            return waited < PATIENCE, (
                f"another flock's guest waited {waited:.0f} s for its disks after the agent's start; "
                f"`show` said {shown['state']}: {shown.get('error')}"
            )
        finally:
            kill_qemus(c)
            virt.close()


conclude(check)
