"""Growing a disk does not freeze for good a guest that is writing UEFI variables under a low I/O limit.

The control makes no resize."""

import time

from cluster import cluster
from real_guests import console, kill_qemus, load, shown
from two_sites import attempt
from uefi_guests import uefi_vm
from verdict import CONTROL, conclude, need, until

SCRIPT = """
mount -t sysfs sys /sys; insmod /efivarfs.ko; mount -t efivarfs none /sys/firmware/efi/efivars
cd /sys/firmware/efi/efivars
while n=$((n + 1)); do
  printf "\\007\\000\\000\\000v$n" > /value
  dd if=/value of=P$n-12345678-1234-1234-1234-123456789abc 2> /dev/null && echo SET
  sleep 0.2
done"""


def check() -> tuple[bool, str]:
    with cluster("--nodes", 3, "--hosts", 1, "--link-nodes", 1) as c:

        def goes_on() -> bool:
            before = log().count("SET")
            return bool(until(lambda: log().count("SET") > before, 60))

        load(c, "east", "f", uefi_vm(c.scratch, SCRIPT, "/usr/share/OVMF/OVMF_VARS_4M.fd"))
        c.run("launch", "east:f")
        log = console(c, "east:f", "a")
        need(lambda: "SET" in log(), 240, "the guest")
        c.run("project", "set", "east", "default", "--disk-iops", 2)
        need(goes_on, 0, "the guest to work under the limit")
        time.sleep(1)
        error = None
        for size in [] if CONTROL else ["1GiB", "2GiB", "3GiB", "4GiB"]:
            error = (
                error or attempt(c, "disk", "resize", "east:f", "a", "root", size, timeout=30)[1]
            )
        is_alive, view = goes_on(), shown(c, "east:f", "a")
        kill_qemus(c)
        return is_alive, (
            f"the guest {'runs on' if is_alive else 'is FROZEN'}, and shows as {view['state']} "
            f"with error {view['error']}; the resize: {(error or 'done')[-60:]}"
        )


conclude(check)
