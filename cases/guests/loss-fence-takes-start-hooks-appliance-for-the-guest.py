"""A plain `stop` waits for an idle guest that had yet to dial at a fence, also if a tool's QEMU opened its disk during a start hook.
In the control no QEMU looks."""

import other_hypervisor
from idle_fence import fence
from nbd import Disk
from other_hypervisor import hung_up_on, judge_stops
from verdict import CONTROL, conclude

FLOCKS = ["slow-lazy", "slow-relayed"]
# At each run, as a hook does that inspects the disk with libguestfs.
APPLIANCE = """#!/bin/sh
echo quit | qemu-system-x86_64 -nodefaults -display none -m 32 -monitor stdio -drive "if=virtio,format=raw,file=$3"
"""
if not CONTROL:
    other_hypervisor.START = other_hypervisor.START.replace("#!/bin/sh\n", APPLIANCE)


def check():
    with hung_up_on(FLOCKS) as c:
        for flock in FLOCKS:
            c.run("launch", f"east:{flock}", "--disks-only")
            Disk(c.disks(f"east:{flock}")[0]).flush()
        fence(c, FLOCKS)
        return judge_stops(c, FLOCKS)


conclude(check)
