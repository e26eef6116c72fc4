"""After an agent's restart, `stop` waits for the start hook's hypervisor, also if a QEMU has read its disk, as libguestfs's tools do."""

import subprocess

from other_hypervisor import hung_up_on, judge_stops
from two_sites import get, uri
from verdict import CONTROL, conclude


def check():
    with hung_up_on(["slow"]) as c:
        drive = f"if=virtio,format=raw,readonly=on,file={uri(c, 'east:slow')}"
        qemu = "qemu-system-x86_64 -nodefaults -display none -m 32 -monitor stdio -drive"
        if CONTROL:
            get(c, "east:slow")
        else:
            subprocess.run([*qemu.split(), drive], input=b"quit\n", check=True, capture_output=True)
        return judge_stops(c, ["slow"])


conclude(check)
