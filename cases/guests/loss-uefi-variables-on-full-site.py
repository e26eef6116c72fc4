"""A UEFI guest that has written its variables while the site was full loses none, and boots again.

It needs root, for a small file system in a mount namespace of its own."""

import os
import re
import shutil
import subprocess
import sys
import tempfile

from cluster import cluster
from real_guests import console, load, shown
from uefi_guests import uefi_vm
from verdict import (
    CONTROL,
    conclude,
    enter_namespace,
    need,
    until,
)

enter_namespace(own_network=False)

# The first boot sets a non-volatile variable every second, and writes to no other disk.
SCRIPT = """
mount -t sysfs sys /sys; insmod /efivarfs.ko; mount -t efivarfs none /sys/firmware/efi/efivars
cd /sys/firmware/efi/efivars
if [ -e /mnt/set ]; then echo "HAS $(ls | grep -c ^Probe) END"; exit; fi
touch /mnt/set; sleep 2; sync
for n in $(seq 500); do
  printf '\\007\\000\\000\\000value-%s.' $n > /value
  dd if=/value of=Probe$n-12345678-1234-1234-1234-123456789abc 2> /dev/null && echo "SET $n."
  sleep 1
done
"""


def check():
    with cluster("--nodes", 3, "--hosts", 1) as c:
        variables = shutil.copy("/usr/share/OVMF/OVMF_VARS_4M.fd", c.scratch)
        load(c, "east", "f", uefi_vm(c.scratch, SCRIPT, variables))
        # Another program fills the storage nodes' file system while the guest boots.
        free = shutil.disk_usage(c.scratch).free
        with open(c.scratch / "filler", "wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, free - ((400 if CONTROL else 55) << 20))
        if c.works("launch", "east:f"):
            need(
                lambda: CONTROL or shown(c, "east:f", "a")["state"] == "stalled",
                90,
                "the guest to stall",
            )
        (c.scratch / "filler").unlink()
        c.run("launch", "east:f")
        log = console(c, "east:f", "a")
        need(lambda: "SET 5." in log(), 90, "the guest")
        c.run("stop", "east:f")
        confirmed = len(re.findall(r"SET (\d+)\.", log()))
        c.run("launch", "east:f")
        listed = until(lambda: re.search(r"HAS (\d+) END", log()), 60)
        if not listed and log():
            raise RuntimeError("the second boot took too long")
        boot = (
            f"the next boot finds {listed[1]}" if listed else "the firmware hangs at the next boot"
        )
        return bool(listed) and int(listed[1]) >= confirmed, (
            f"once there was room the guest ran and set {confirmed} variables; after a clean stop, {boot}"
        )


with tempfile.TemporaryDirectory() as small:
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g", "none", small]).returncode:
        sys.exit(2)
    tempfile.tempdir = small
    try:
        conclude(check)
    finally:
        subprocess.run(["umount", "--lazy", small])
