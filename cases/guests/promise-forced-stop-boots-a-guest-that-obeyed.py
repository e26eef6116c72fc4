"""`stop --force --timeout` boots no guest that shuts down after its own step's share, while a later step is still being asked."""

import time

from cluster import cluster
from real_guests import console, kill_qemus, load, vm
from verdict import CONTROL, conclude, need

SCRIPT = """echo LISTENING; dd if=/dev/input/$(grep -A5 'Power Button' /proc/bus/input/devices | grep -o 'event[0-9]*') of=/dev/null bs=24 count=1
sleep {}; sync; echo OBEYED; poweroff -f"""


def check():
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        slow = SCRIPT.format(1 if CONTROL else 22)
        web = vm(c.scratch, "web", "flock=deaf", slow, more='after = ["db"]')
        load(c, "east", "f", vm(c.scratch, "db", "flock=deaf"), web)
        try:
            c.run("launch", "east:f")
            said = console(c, "east:f", "web")
            need(lambda: "LISTENING" in said(), 90, "the guest")
            time.sleep(1)
            c.run("stop", "east:f", "--force", "--timeout", "40s")
            is_booted = "FLOCK-READY boot 1" not in said()  # Each boot begins a new console.
            need(lambda: is_booted or "OBEYED" in said(), 0, "web's shutdown")
            return (
                not is_booted,
                f"web shut down cleanly; it was then booted and killed: {is_booted}",
            )
        finally:
            kill_qemus(c)


conclude(check)
