# Expected to fail: Under the start hook and libvirt before 9.2, a guest stays paused after its agent restarts, until `virsh resume`.
"""Under the packaged start hook and libvirt before 9.2, a guest carries on once its agent has restarted.

In the control it is not restarted."""

from cluster import cluster
from hooks import set_hooks
from own_libvirt import Libvirt
from real_guests import kill_qemus, load, vm
from verdict import CONTROL, conclude, need, until

SCRIPT = "while sleep 0.2; do date >> /mnt/log && sync && echo WROTE; done"


def check() -> tuple[bool, str]:
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        load(c, "east", "f", vm(c.scratch, "a", script=SCRIPT))
        virt = Libvirt(c, c.nodes("east", "host")[0], "f", ["a"])
        try:
            set_hooks(c, c.nodes("east", "host")[0], **virt.swap_hooks("f/a"))
            need(lambda: c.works("launch", "east:f", "--disks-only"), 60, "the launch")
            need(lambda: "WROTE" in virt.console("a"), 180, "the guest")
            if not CONTROL:
                c.kill(host := c.nodes("east", "host")[0])
                c.dev("start", host["name"])
            before = virt.console("a").count("WROTE")
            goes_on = until(lambda: virt.console("a").count("WROTE") > before + 3, 20)
            state = virt.virsh("domstate", "--reason", "default:f:a").stdout.strip()
            return bool(goes_on), f"the domain is {state}"
        finally:
            kill_qemus(c)
            virt.close()


conclude(check)
