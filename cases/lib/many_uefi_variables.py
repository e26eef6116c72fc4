"""A flock `f` whose guest sets UEFI variables one after another, and the check that it keeps them."""

import re
import shutil
from collections.abc import Callable

from cluster import Cluster
from real_guests import console, load
from uefi_guests import uefi_vm
from verdict import until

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


def launch(c: Cluster) -> Callable[[], str]:
    """At east. Returns the console."""
    variables = shutil.copy("/usr/share/OVMF/OVMF_VARS_4M.fd", c.scratch)
    load(c, "east", "f", uefi_vm(c.scratch, SCRIPT, variables))
    c.run("launch", "east:f")
    return console(c, "east:f", "a")


def set_in(log: str) -> set[int]:
    return set(map(int, re.findall(r"SET (\d+)\.", log)))


def judge_at_west(c: Cluster, confirmed: set[int]) -> tuple[bool, str]:
    """These variables must be in an export, and the next boot must list them."""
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
