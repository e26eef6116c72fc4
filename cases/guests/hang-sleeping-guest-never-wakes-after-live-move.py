"""A guest that is suspended to RAM during a live move or a drain wakes afterwards, wherever it then is."""

import sys
import time

from cluster import cluster
from real_guests import console, load, shown, vm
from verdict import (
    CONTROL,
    conclude,
    need,
    until,
)

# As `rtcwake -m mem -s 20` does.
SCRIPT = """mount -t sysfs sys /sys; sleep 2; echo +20 > /sys/class/rtc/rtc0/wakealarm
echo SLEEPING; echo mem > /sys/power/state; while sleep 1; do echo AWAKE; done"""


def check():
    with cluster("--nodes", 3, "--hosts", 2) as c:
        load(c, "east", "f", vm(c.scratch, "a", script=SCRIPT))
        c.run("launch", "east:f")
        log = console(c, "east:f", "a")
        need(lambda: "SLEEPING" in log(), 90, "the guest")
        time.sleep(5)
        if "AWAKE" in log():
            raise RuntimeError("the guest did not sleep")
        flock, did = "east:f", "with no move"
        if "--drain" in sys.argv:
            did = f"the drain {'succeeded' if c.works('node', 'drain', 'east', shown(c, flock, 'a')['host'], '--wait') else 'failed'}"
        elif not CONTROL:
            moved = c.works("move", flock, "west", "--live", "--max-pause", "3s")
            flock, did = (
                ("west:f", "the live move succeeded") if moved else (flock, "the live move failed")
            )
        log = console(c, flock, "a")
        if until(lambda: "AWAKE" in log(), 60):
            return True, f"{did}, and the guest woke"
        state = shown(c, flock, "a")["state"]
        # This wakes a sleeping guest, and presses its power button.
        stopped = c.works("stop", flock, "--timeout", "20s")
        return (
            stopped,
            f"{did}; the guest missed its alarm, `show` says {state}, and `stop` {'worked' if stopped else 'timed out'}",
        )


conclude(check)
