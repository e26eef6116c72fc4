# Expected to fail: see the README's known issues.
"""Under the QEMU hook, a domain that runs again after `virsh save` and `virsh restore` is not shown
as off, and `stop` shuts it down."""

import time

from cluster import cluster
from own_libvirt import Libvirt
from real_guests import kill_qemus, load, qemus, shown, vm
from two_sites import attempt
from verdict import CONTROL, conclude, need, until

DOMAIN = "default:f:a"


def check():  # In the control it is suspended and resumed.
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        load(c, "east", "f", vm(c.scratch, "a"))
        virt = Libvirt(c, c.nodes("east", "host")[0], "f", ["a"])
        try:
            need(lambda: c.works("launch", "east:f", "--disks-only"), 60, "the launch")
            need(lambda: "FLOCK-READY" in virt.console("a"), 120, "the guest")
            file = str(virt.home / "saved")
            away, back = ("save", DOMAIN, file), ("restore", file)
            if CONTROL:
                away, back = ("suspend", DOMAIN), ("resume", DOMAIN)
            for command in away, back:
                if virt.virsh(*command).returncode:
                    need(lambda: not CONTROL, 0, command[0])
                    return True, f"virsh {command[0]} was refused"
                time.sleep(2)
            is_true = until(lambda: not qemus(c) or shown(c, "east:f", "a")["state"] != "off", 20)
            error = attempt(c, "stop", "east:f", "--timeout", 30)[1]
            state = "rightly" if is_true else "as off while it ran"
            return bool(is_true) and not error, f"it was shown {state}; stop: {error or 'done'}"
        finally:
            kill_qemus(c)
            virt.close()


conclude(check)
