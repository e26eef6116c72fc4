"""A plain `stop` waits for a guest that was idle through a fence and its agent's restart, and so has had no error."""

import subprocess

from fenced_guest import destroy, error, fence, launched, restart_agent
from verdict import CONTROL, conclude, need

SCRIPT = """sleep 2; sync; echo 0 > /proc/sys/vm/dirty_writeback_centisecs
mount -o remount,commit=3600 /mnt; sync; echo paid > /mnt/order; sleep 6; echo WRITTEN"""


def check():
    with launched(SCRIPT, "WRITTEN") as c:
        if not CONTROL:
            fence(c)
        restart_agent(c)
        monitor = ["socat", "-", f"unix:{c.scratch}/east.mon,shut-none"]
        said = subprocess.run(monitor, input=b"info status\n", capture_output=True).stdout
        need(lambda: b"status: running" in said, 0, "a sound guest")
        print("the guest runs, and its error is:", error(c))
        if not c.works("stop", "east:f", "--timeout", "40s"):
            return True, "the `stop` was refused"
        destroy(c)
        c.run("export", "east:f", c.scratch / "out")
        cat = ["debugfs", "-R", "cat /order", c.scratch / "out/a/root.raw"]
        is_kept = b"paid" in subprocess.run(cat, capture_output=True).stdout
        return is_kept, f"`stop` succeeded; the guest's file is saved: {is_kept}"


conclude(check)
