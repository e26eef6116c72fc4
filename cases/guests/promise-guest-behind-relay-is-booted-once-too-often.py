"""A guest that was booted again after a failed `stop` stays off when it next powers off, also if it first dials after its start hook has ended."""

import subprocess
import time

from other_hypervisor import boots, hung_up_on, stop_all
from verdict import CONTROL, conclude, need, until

FLOCK = "idle-relayed" if CONTROL else "idle-relayed-lazy"


def check():
    with hung_up_on([FLOCK]) as c:
        if not stop_all(c, [FLOCK], "--timeout", "5s"):
            return True, "the `stop` worked"
        need(lambda: boots(c, FLOCK) == 2, 40, "the boot that it is owed")
        time.sleep(2)
        subprocess.run([c.scratch / "stop", f"default/{FLOCK}"], check=True)  # Its own `poweroff`.
        until(lambda: boots(c, FLOCK) > 2, 30)
        return boots(c, FLOCK) == 2, f"one failed `stop` led to {boots(c, FLOCK) - 1} boots"


conclude(check)
