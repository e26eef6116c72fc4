"""Under the packaged QEMU hook, a domain can open its own disks but not another's disks or monitor, and
sends only from its own address. With --control it tries nothing else."""

import subprocess

from monitor_reach import dials, opens_disk
from real_guests import shown
from two_domains import FILES, OWN, ask, launch_of, two_domains
from verdict import CONTROL, conclude, enter_namespace, need

OTHERS = "52:54:00:0b:00:01"
SCRIPT = f"""for address in {OWN} {OWN if CONTROL else OTHERS}; do
  ifconfig eth0 down; ifconfig eth0 hw ether $address; ifconfig eth0 10.9.0.2 up
  ping -c 1 -W 1 10.9.0.1
done
echo SENT"""


def check() -> tuple[bool, str]:
    with two_domains(SCRIPT) as c:
        need(lambda: c.works("launch", "east:f", "--disks-only", timeout=200), 30, "the launch")
        said = FILES / "a.console"
        need(lambda: "SENT" in said.read_text(errors="replace"), 120, "the guest's frames")
        learnt = subprocess.check_output(["bridge", "fdb", "show", "br", "br0"], text=True)
        need(lambda: OWN in learnt, 0, "its own address")
        need(lambda: opens_disk(ask, launch_of("a") / "disk.sock"), 0, "its own disk")
        if CONTROL:
            return True, "it has its own disk and address"
        uri = shown(c, "east:f", "b")["disks"][0]["nbd_uri"]
        tried = {
            "another's address": OTHERS in learnt,
            "b's URI": opens_disk(ask, uri.split("socket=")[1]),
            "b's disk": opens_disk(ask, launch_of("b") / "disk.sock"),
            "b's monitor": dials(ask, launch_of("b") / "q/qmp"),
        }
        reached = [what for what, is_open in tried.items() if is_open]
        return not reached, f"apart from its own, domain a used {reached or 'nothing'}"


enter_namespace()
conclude(check)
