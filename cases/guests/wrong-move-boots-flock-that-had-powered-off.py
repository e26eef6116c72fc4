"""`move` leaves a flock off whose guests had all powered themselves off, and `launch` then boots it."""

from cluster import cluster
from real_guests import console, load, shown, vm
from verdict import CONTROL, conclude, need

OFF_ONCE = 'until [ "$(cat /mnt/boots)" -gt 0 ]; do sleep 0.1; done; mkdir /mnt/went && sync && poweroff -f'


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "20ms", "--cache", "64MiB") as c:
        others = [vm(c.scratch, "other")] if CONTROL else []
        load(c, "east", "f", vm(c.scratch, "a", script=OFF_ONCE), *others)
        c.run("launch", "east:f")
        need(lambda: shown(c, "east:f", "a")["state"] == "off", 120, "the guest to power off")
        c.run("job", "wait", c.run("move", "east:f", "west")["job"])
        state, a = c.run("show", "west:f")["state"], shown(c, "west:f", "a")
        if a["host"] or (state == "running") != CONTROL:
            return False, f"the flock is {state} at west, and its guest is {a['state']}"
        c.run("launch", "west:f")
        need(lambda: "FLOCK-READY boot 2" in console(c, "west:f", "a")(), 120, "its second boot")
        return True, "the guest stayed off until `launch`"


conclude(check)
