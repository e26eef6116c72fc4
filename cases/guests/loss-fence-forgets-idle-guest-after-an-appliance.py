"""A plain `stop` waits for an idle guest that had yet to dial a restarted agent at a fence, also if a QEMU had opened its disk and written nothing."""

import subprocess

from idle_fence import fence
from other_hypervisor import hung_up_on, judge_stops
from verdict import CONTROL, conclude

FLOCKS = ["lazy", "relayed"]


def check():  # In the control no QEMU looks.
    with hung_up_on(FLOCKS) as c:
        for flock in [] if CONTROL else FLOCKS:
            drive = f"if=virtio,format=raw,file={c.disks(f'east:{flock}')[0]}"
            qemu = "qemu-system-x86_64 -nodefaults -display none -m 32 -monitor stdio -drive"
            subprocess.run([*qemu.split(), drive], input=b"quit\n", check=True, capture_output=True)
        fence(c, FLOCKS)
        return judge_stops(c, FLOCKS)


conclude(check)
