"""A libvirt domain that keeps its UEFI variables in a local file takes them along in a live move, also those set meanwhile."""

import re

from cluster import cluster
from own_libvirt import at_both_sites
from real_guests import kernel_module, load, vm
from verdict import CONTROL, conclude, need, until

# It sets one variable after another, until it has gone on at the destination for a while.
SCRIPT = """
mount -t sysfs sys /sys; insmod /efivarfs.ko; mount -t efivarfs none /sys/firmware/efi/efivars
cd /sys/firmware/efi/efivars
for n in $(seq {count}); do
  printf '\\007\\000\\000\\000value-%s.' $n > /value
  dd if=/value of=Probe$n-12345678-1234-1234-1234-123456789abc 2> /dev/null && echo "SET $n."
  sleep 1
done
while sleep 1; do echo IDLE; done
"""
FIRMWARE = """<loader readonly='yes' type='pflash'>/usr/share/OVMF/OVMF_CODE_4M.fd</loader>
    <nvram template='/usr/share/OVMF/OVMF_VARS_4M.fd'>{}/vars.fd</nvram>
    <kernel>"""


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--link", "100mbit") as c:
        files = {"efivarfs.ko": kernel_module("efivarfs")}
        script = SCRIPT.format(count=3 if CONTROL else 1000)
        load(c, "east", "f", vm(c.scratch, "a", script=script, files=files, memory="256MiB"))
        with at_both_sites(c, "f", ["a"]) as hosts:
            for host in hosts.values():
                domain = host.home / "default/f/a.xml"
                xml = domain.read_text().replace("<kernel>", FIRMWARE.format(host.home))
                domain.write_text(xml.replace(">128<", ">256<").replace("131080K", "262152K"))
            c.run("launch", "east:f", "--disks-only")
            need(lambda: ("IDLE" if CONTROL else "SET 3.") in hosts["east"].console("a"), 240, "it")
            # A pause in the midst of setting a variable fails the move, and loses nothing.
            move = "move", "east:f", "west", "--live", "--max-pause", "30s"
            need(lambda: c.works(*move, timeout=240), 240, "the move")
            goes_on = until(lambda: re.search("SET|IDLE", hosts["west"].console("a")), 60)
            confirmed = re.findall(r"SET (\d+)\.", hosts["east"].console("a"))
            stored = (hosts["west"].home / "vars.fd").read_bytes()
            lost = [n for n in confirmed if f"value-{n}.".encode() not in stored]
            return goes_on and not lost, (
                f"the guest set {len(confirmed)} variables at east, and west's file lacks "
                f"{lost or 'none'}; it {'goes on' if goes_on else 'sets no more'} there"
            )


conclude(check)
