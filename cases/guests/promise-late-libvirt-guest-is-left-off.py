"""Under the packaged start and stop hooks, a guest that obeys a failed `stop` late is booted again, also if libvirt lists it for a moment longer."""

import time
from pathlib import Path

from cluster import cluster
from hooks import set_hooks
from own_libvirt import Libvirt
from real_guests import kill_qemus, load, qemus, shown, vm
from verdict import CONTROL, conclude, need, until

SCRIPT = """dd if=/dev/input/$(grep -A5 'Power Button' /proc/bus/input/devices | grep -o 'event[0-9]*') of=/dev/null bs=24 count=1
sleep 3; sync; poweroff -f"""


def check():
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        load(c, "east", "f", vm(c.scratch, "a", script=SCRIPT))
        virt = Libvirt(c, c.nodes("east", "host")[0], "f", ["a"])
        try:
            start, stop, status = virt.swap_hooks("f/a").values()
            if CONTROL:  # libvirt has dropped the domain by the time that the hook looks.
                start = start.replace("\n", "\nsleep 3\n", 1)
            set_hooks(c, c.nodes("east", "host")[0], start=start, stop=stop, status=status)
            need(lambda: c.works("launch", "east:f", "--disks-only"), 60, "the launch")
            need(lambda: "FLOCK-READY" in virt.console("a"), 90, "the guest")
            for boot in range(1, 9):
                time.sleep(1 + boot * 0.3)
                (pid,) = qemus(c)
                assert not c.works("stop", "east:f", "--timeout", "1s")
                need(lambda p=pid: p not in qemus(c), 30, "the power-off", 0.02)
                off = time.monotonic()
                need(lambda p=pid: not Path(f"/proc/{p}").exists(), 30, "QEMU's end", 0.02)
                print(f"QEMU lingered for {time.monotonic() - off:.1f} s")
                if not until(lambda n=boot: virt.console("a").count("FLOCK-READY") > n, 25):
                    state = shown(c, "east:f", "a")["state"]
                    return False, f"after failed stop {boot}, {len(qemus(c))} QEMUs run; {state}"
            return True, "it was booted again after each of 8 failed stops"
        finally:
            kill_qemus(c)
            virt.close()


conclude(check)
