# Expected to fail: see the README's known issues.
"""`stop --force --timeout 60s` gives a guest that has been asked its 60 s, also if the libvirt daemon is
restarted meanwhile. This one saves a file as it shuts down. With --control the daemon stays up."""

import time
from concurrent.futures import ThreadPoolExecutor

from cluster import cluster
from hooks import set_hooks
from own_libvirt import Libvirt
from real_guests import kill_qemus, load, vm
from verdict import CONTROL, conclude, need

SCRIPT = """dd if=/dev/input/$(grep -A5 'Power Button' /proc/bus/input/devices | grep -o 'event[0-9]*') of=/dev/null bs=24 count=1
echo ASKED; sleep 6; echo SAVED-AT-SHUTDOWN > /mnt/note; sync; poweroff -f"""


def check():
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        load(c, "east", "f", vm(c.scratch, "a", script=SCRIPT))
        virt = Libvirt(c, c.nodes("east", "host")[0], "f", ["a"])

        def stop():
            began = time.monotonic()
            c.run("stop", "east:f", "--force", "--timeout", "60s")
            return time.monotonic() - began

        try:
            set_hooks(c, c.nodes("east", "host")[0], **virt.swap_hooks("f/a"))
            need(lambda: c.works("launch", "east:f", "--disks-only"), 60, "the launch")
            need(lambda: "FLOCK-READY" in virt.console("a"), 90, "the guest")
            with ThreadPoolExecutor() as pool:
                took = pool.submit(stop)
                need(lambda: "ASKED" in virt.console("a"), 30, "the guest to be asked")
                if not CONTROL:
                    virt.stop()
                    time.sleep(1)
                    virt.start()
            c.run("export", "east:f", c.scratch / "out")
            is_kept = b"SAVED-AT-SHUTDOWN" in (c.scratch / "out/a/root.raw").read_bytes()
            return is_kept, (
                f"the disks were fenced after {took.result():.1f} s of 60; the file that the guest "
                f"saves after 6 s is on them: {is_kept}"
            )
        finally:
            kill_qemus(c)
            virt.close()


conclude(check)
