"""A UEFI variable that a guest sets while its memory crosses outlives the live move, also if a `node drain` of its host is tried meanwhile."""

import re
import shutil
import time

from client_tools import attempt
from cluster import cluster
from real_guests import console, kernel_module, load, shown, vm
from verdict import (
    CONTROL,
    conclude,
    need,
    until,
)

COUNT = 50
# The first boot sets non-volatile variables, one after another. Later boots list them.
SCRIPT = f"""
mount -t sysfs sys /sys; insmod /efivarfs.ko; mount -t efivarfs none /sys/firmware/efi/efivars
cd /sys/firmware/efi/efivars
if [ -e /mnt/set ]; then echo "HAS $(ls | grep ^Probe | cut -d- -f1 | cut -c6- | sort -n | xargs) END"; exit; fi
touch /mnt/set; sync
for n in $(seq {COUNT}); do
  printf '\\007\\000\\000\\000value-%s.' $n > /value
  dd if=/value of=Probe$n-12345678-1234-1234-1234-123456789abc 2> /dev/null && echo "SET $n."
  sleep 0.25
done
echo ALL-SET
"""


def check():
    with cluster("--nodes", 3, "--hosts", 2, "--link", "10mbit", "--cache", "64MiB") as c:
        variables = shutil.copy("/usr/share/OVMF/OVMF_VARS_4M.fd", c.scratch)
        files = {"efivarfs.ko": kernel_module(c.scratch, "efivarfs")}
        load(
            c,
            "east",
            "f",
            vm(
                c.scratch,
                "a",
                script=SCRIPT,
                files=files,
                memory="256MiB",
                more=f'firmware_vars = "{variables}"',
            ),
        )
        c.run("launch", "east:f")
        east = console(c, "east:f", "a")
        need(lambda: "SET 5." in east(), 120, "the guest")
        host = shown(c, "east:f", "a")["host"]
        moved = c.run("move", "east:f", "west", "--live", "--max-pause", "5s", "--detach")
        need(lambda: "SET 40." in east(), 90, "more variables")
        if not CONTROL:
            print("drain:", attempt(c, "node", "drain", "east", host, "--wait"))
        time.sleep(1)
        c.dev("link", "set", "--link", "1gbit")
        c.run("job", "wait", moved["job"])
        west = console(c, "west:f", "a")
        need(lambda: "ALL-SET" in east() + west(), 60, "the last variable")
        confirmed = set(map(int, re.findall(r"SET (\d+)\.", east() + west())))
        c.run("stop", "west:f")
        if not confirmed:
            raise RuntimeError("the guest could set no variable")
        c.run("export", "west:f", c.scratch / "out")
        stored = (c.scratch / "out/a/firmware-vars.raw").read_bytes()
        lost = sorted(n for n in confirmed if b"value-%d." % n not in stored)
        c.run("launch", "west:f")
        west = console(c, "west:f", "a")
        listed = until(lambda: re.search(r"HAS (.*)END", west()), 30 if lost else 90)
        if not listed and not lost:
            raise RuntimeError("the second boot took too long")
        unseen = confirmed - set(map(int, listed[1].split())) if listed else confirmed
        boot = f"the next boot lacks {len(unseen)}" if listed else "the VM no longer boots"
        return not lost and not unseen, (
            f"the guest set {len(confirmed)} variables and the live move succeeded; "
            f"its firmware-vars disk lacks {lost or 'none'}, and {boot}"
        )


conclude(check)
