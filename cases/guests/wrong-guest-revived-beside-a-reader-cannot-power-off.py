"""A hooked guest that was booted again after a failed `stop`, beside a reader, stays off when it then powers itself off.

Its start hook returns before QEMU has dialled, as `systemctl start` does. In the control the reader leaves as the `stop` fails."""

import time

import hooked_guest
from hooked_guest import log
from nbd import Disk
from real_guests import qemus
from two_sites import attempt
from verdict import CONTROL, conclude, need, shell, until

hooked_guest.START = hooked_guest.START.replace(
    "\nqemu-system", "\n(sleep 0.5; qemu-system"
).rstrip()
hooked_guest.START += ") < /dev/null > /dev/null 2>&1 &\n"


def check():
    real = hooked_guest.log
    hooked_guest.log = lambda c, site: real(c, site) if (c.scratch / "east.log").exists() else ""
    with hooked_guest.hooked_guest("echo WRITTEN") as c:
        need(lambda: "FLOCK-READY" in log(c, "east"), 60, "the guest")
        time.sleep(2)
        reader = Disk(c.disks("east:f")[0])
        _, said = attempt(c, "stop", "east:f", "--timeout", "8s")
        if CONTROL:
            reader.close()
        need(lambda: said and "FLOCK-OFF" in log(c, "east"), 0, "the guest to obey in vain")
        time.sleep(5)
        reader.close()
        need(lambda: "FLOCK-READY boot 2" in log(c, "east"), 60, "its second boot")
        time.sleep(12)
        shell(c.scratch / "east.stop")  # Its owner presses the power button.
        need(lambda: not qemus(c, b"east.pid"), 30, "its power-off", 0.02)
        is_back = bool(until(lambda: qemus(c, b"east.pid"), 15))
        return not is_back, f"the guest was booted after its owner powered it off: {is_back}"


conclude(check)
