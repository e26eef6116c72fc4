"""Under the QEMU hook, a `virsh restore` straight after `virsh save` brings the guest back, and the agent
does not destroy it. With --control there is a second between them."""

import time

from cluster import cluster
from own_libvirt import Libvirt
from real_guests import kill_qemus, load, qemus, vm
from verdict import CONTROL, conclude, need

ROUNDS = 15


def check() -> tuple[bool, str]:
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        load(c, "east", "f", vm(c.scratch, "a"))
        virt = Libvirt(c, c.nodes("east", "host")[0], "f", ["a"])
        try:
            need(lambda: c.works("launch", "east:f", "--disks-only"), 60, "the launch")
            need(lambda: "FLOCK-READY" in virt.console("a"), 120, "the guest")
            steps = [f"save default:f:a {virt.home}/saved", f"restore {virt.home}/saved"]
            for number in range(1, ROUNDS + 1):
                for command in steps if CONTROL else ["; ".join(steps)]:
                    error = virt.virsh(command).stderr
                    time.sleep(1)
                if not qemus(c):
                    return False, f"after restore {number} the guest is gone; virsh said {error!r}"
                c.run("stop", "east:f", "--force")
                c.run("launch", "east:f", "--disks-only")
            return True, f"the guest came back {ROUNDS} times"
        finally:
            kill_qemus(c)
            virt.close()


conclude(check)
