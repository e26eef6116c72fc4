"""A guest that runs again after a failed `stop` stays off when it next powers itself off."""

import os
import signal
import time

from nbd import Disk
from other_hypervisor import boots, hung_up_on, stop_all
from verdict import CONTROL, conclude, need, until

FLOCK = "idle-relayed"


def check():
    with hung_up_on([FLOCK]) as c:
        if not CONTROL:
            reader = Disk(c.disks(f"east:{FLOCK}")[0])
            need(
                lambda: stop_all(c, [FLOCK], "--timeout", "5s"), 0, "the reader to fail the `stop`"
            )
            reader.close()
            c.run("launch", f"east:{FLOCK}", "--disks-only")
            need(lambda: boots(c, FLOCK) == 2, 30, "the second boot")
        unasked = 0
        while unasked < 3:
            time.sleep(2)
            before = boots(c, FLOCK)
            os.kill(int((c.scratch / f"{FLOCK}.pid").read_text()), signal.SIGUSR1)  # `poweroff`
            if not until(lambda n=before: boots(c, FLOCK) > n, 20):
                break
            unasked += 1
        return not unasked, f"it was booted unasked after {unasked} power-offs of its own"


conclude(check)
