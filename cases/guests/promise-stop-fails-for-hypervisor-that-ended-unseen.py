"""`stop` works for a hooked guest whose hypervisor is no QEMU, and has ended without dialling an agent that had restarted."""

import subprocess

from other_hypervisor import hung_up_on, stop_all
from verdict import CONTROL, conclude, need


def check():
    with hung_up_on(["idle"], restarts=not CONTROL) as c:
        subprocess.run([c.scratch / "stop", "default/idle"], check=True)
        need(lambda: not (c.scratch / "idle.pid").exists(), 30, "the hypervisor to end")
        errors = stop_all(c, ["idle"], "--timeout", "25s")
        return not errors, f"`stop` failed for {errors}"


conclude(check)
