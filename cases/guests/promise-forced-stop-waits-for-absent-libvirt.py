"""`stop --force` fences the disks at once, also while libvirt's daemon is down. With --control it is up."""

import time

from cluster import cluster
from own_libvirt import Libvirt
from real_guests import kill_qemus, load, vm
from verdict import CONTROL, conclude, need


def check() -> tuple[bool, str]:
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        load(c, "east", "f", vm(c.scratch, "a"))
        virt = Libvirt(c, c.nodes("east", "host")[0], "f", ["a"])
        try:
            need(lambda: c.works("launch", "east:f", "--disks-only"), 60, "the launch")
            need(lambda: "FLOCK-READY" in virt.console("a"), 120, "the guest")
            if not CONTROL:
                virt.stop()
            began = time.monotonic()
            c.run("stop", "east:f", "--force")
            took = time.monotonic() - began
            return took < 8, f"`stop --force` took {took:.1f} s"
        finally:
            kill_qemus(c)
            virt.close()


conclude(check)
