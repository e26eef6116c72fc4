# Expected to fail: see the README's known issues.
"""A guest of the QEMU hook that powers itself off stays off until `launch`, also if its agent was being
restarted at that moment. The host has not rebooted. With --control the agent restarts just afterwards."""

import time

from cluster import cluster
from own_libvirt import Libvirt
from real_guests import kill_qemus, load, qemus, shown, vm
from verdict import CONTROL, conclude, need, until

SCRIPT = "sleep 2; sync; echo WORK-DONE; sleep 4; poweroff -nf"


def check():
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        load(c, "east", "f", vm(c.scratch, "a", script=SCRIPT))
        virt = Libvirt(c, c.nodes("east", "host")[0], "f", ["a"])
        try:
            host = c.nodes("east", "host")[0]
            need(lambda: c.works("launch", "east:f", "--disks-only"), 60, "the launch")
            need(lambda: "WORK-DONE" in virt.console("a"), 90, "the guest")
            if CONTROL:
                need(lambda: shown(c, "east:f", "a")["state"] == "off", 40, "the power-off")
                time.sleep(1)
            c.kill(host)
            need(lambda: "Power down" in virt.console("a") and not qemus(c), 40, "the power-off")
            need(lambda: not virt.virsh("list", "--name").stdout.strip(), 40, "the domain's end")
            time.sleep(2)
            c.dev("start", host["name"])
            need(lambda: shown(c, "east:f", "a")["state"] != "unknown", 30, "the agent")
            if not until(lambda: shown(c, "east:f", "a")["state"] == "running", 10):
                it = shown(c, "east:f", "a")
                return True, f"it stayed {it['state']}, with the error {it.get('error')}"
            until(lambda: virt.console("a").count("WORK-DONE") > 1, 60)
            runs = virt.console("a").count("WORK-DONE")
            return False, f"it was booted with no `launch`, and did its work {runs} times"
        finally:
            kill_qemus(c)
            virt.close()


conclude(check)
