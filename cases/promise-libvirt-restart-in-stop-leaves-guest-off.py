# Expected to fail: see the README's known issues.
"""Under the packaged start, stop and status hooks, a guest that obeys a failed `stop` late is booted
again, also if the libvirt daemon was being restarted when the `stop` failed. With --control the daemon
stays up, and the `stop` fails at its timeout."""

import time
from concurrent.futures import ThreadPoolExecutor

from cluster import cluster
from hooks import set_hooks
from own_libvirt import Libvirt
from real_guests import kill_qemus, load, qemus, shown, vm
from verdict import CONTROL, conclude, need, until

SCRIPT = """echo LISTENING
dd if=/dev/input/$(grep -A5 'Power Button' /proc/bus/input/devices | grep -o 'event[0-9]*') of=/dev/null bs=24 count=1
echo ASKED; sleep 10; sync; poweroff -f"""


def check():
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        load(c, "east", "f", vm(c.scratch, "a", script=SCRIPT))
        virt = Libvirt(c, c.nodes("east", "host")[0], "f", ["a"])
        try:
            set_hooks(c, c.nodes("east", "host")[0], **virt.swap_hooks("f/a"))
            need(lambda: c.works("launch", "east:f", "--disks-only"), 60, "the launch")
            need(lambda: "FLOCK-READY" in virt.console("a"), 90, "the guest")
            (pid,) = qemus(c)
            with ThreadPoolExecutor() as pool:
                stopped = pool.submit(c.works, "stop", "east:f", "--timeout", "7s")
                need(lambda: "ASKED" in virt.console("a"), 30, "the guest to be asked")
                if not CONTROL:
                    virt.stop()
                    time.sleep(2)
                    virt.start()
                if stopped.result():
                    return not qemus(c), f"the stop succeeded, and {len(qemus(c))} QEMUs run"
            need(lambda: pid not in qemus(c), 40, "the power-off")
            if until(lambda: virt.console("a").count("FLOCK-READY") > 1 or qemus(c), 20):
                return True, "the stop failed, and the guest was booted again"
            it = shown(c, "east:f", "a")
            return False, (
                f"the stop failed, the guest obeyed it, and stays off; the flock is "
                f"{c.run('show', 'east:f')['state']}, the VM {it['state']}, and the site "
                f"{c.run('status', 'east')['state']}"
            )
        finally:
            kill_qemus(c)
            virt.close()


conclude(check)
