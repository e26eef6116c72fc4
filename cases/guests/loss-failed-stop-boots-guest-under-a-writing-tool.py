"""A `stop` that fails because a tool is writing to the disk of a hooked guest that was off does not boot that guest under the tool.

The guest powers itself off. The tool writes a fresh image over its disk, slowly, and flushes. In the control there is no `stop`."""

import time

from hooked_guest import hooked_guest, log
from nbd import Disk
from real_guests import qemus, tiny
from two_sites import attempt
from verdict import CONTROL, conclude, need, until

SCRIPT = """echo paid >> /mnt/bill; sync; echo WRITTEN
[ "$(cat /mnt/boots)" -gt 1 ] || { sleep 2; sync; poweroff -f; }"""
MIB = 1 << 20


def check():
    with hooked_guest(SCRIPT) as c:
        need(lambda: not qemus(c, b"east.pid"), 60, "the guest to power itself off")
        time.sleep(1)
        image, tool = (tiny() / "root.raw").read_bytes(), Disk(c.disks("east:f")[0])
        places = range(0, len(image), MIB)
        for at in places[:-1]:
            tool.write(at, image[at : at + MIB])
        tool.flush()
        if not CONTROL:
            need(lambda: attempt(c, "stop", "east:f", "--timeout", "2s")[1], 0, "`stop` to fail")
        if has_booted := bool(until(lambda: qemus(c, b"east.pid"), 10)):
            time.sleep(2)
            until(lambda: "WRITTEN" in log(c, "east"), 60)
        tool.write(places[-1], image[places[-1] :])
        tool.flush()
        changed = sum(tool.read(at, MIB) != image[at : at + MIB] for at in places)
        return not has_booted and not changed, (
            f"the guest booted under the tool: {has_booted}; "
            f"{changed} of the tool's {len(places)} flushed writes read back otherwise"
        )


conclude(check)
