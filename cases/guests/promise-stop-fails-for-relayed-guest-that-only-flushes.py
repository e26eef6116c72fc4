"""After an agent's restart, `stop` works for a guest behind a relay that dials again, reads and flushes, and powers off."""

import time

import other_hypervisor
from other_hypervisor import boots, hung_up_on, stop_all
from verdict import CONTROL, conclude, until

if not CONTROL:  # As a guest whose file systems are clean or read-only.
    other_hypervisor.HYPERVISOR = other_hypervisor.HYPERVISOR.replace(
        "disk.write(0, data)", "disk.read(0, 512) if data == b'paid' else disk.write(0, data)"
    )


def check():
    with hung_up_on(["relayed"]) as c:
        time.sleep(3)  # The first relay has ended by then.
        errors = stop_all(c, ["relayed"], "--timeout", "40s")
        has_dialled = (c.scratch / "relayed.saved").exists()
        until(lambda: boots(c, "relayed") > 1, 5)
        return not errors, f"it dialled: {has_dialled}; boots: {boots(c, 'relayed')}; {errors}"


conclude(check)
