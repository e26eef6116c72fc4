"""A guest that powers off soon after a failed `stop` is booted again, also if a drain and a live move have taken it away meanwhile."""

from cluster import cluster
from real_guests import console, load, shown, vm
from verdict import CONTROL, conclude, need, until

# It ignores the power button, and takes a new disk for its cue to go.
SCRIPT = "until [ -b /dev/vdb ]; do sleep 0.2; done; mkdir /mnt/went && sync && poweroff -f"


def check():
    with cluster("--nodes", 3, "--hosts", 2, "--rtt", "20ms", "--cache", "64MiB") as c:
        load(c, "east", "f", vm(c.scratch, "a", "flock=deaf", script=SCRIPT))
        c.run("launch", "east:f")
        need(lambda: "FLOCK-READY" in console(c, "east:f", "a")(), 120, "the guest")
        need(lambda: not c.works("stop", "east:f", "--timeout", "2s"), 0, "`stop` to fail")
        flock = "east:f" if CONTROL else "west:f"
        if not CONTROL:
            drain = "node", "drain", "east", shown(c, "east:f", "a")["host"], "--wait"
            need(lambda: c.works(*drain, timeout=120), 120, "the drain")
            moved = c.run("move", "east:f", "west", "--live", "--max-pause", "30s")
            c.run("job", "wait", moved["job"])
        c.run("disk", "add", flock, "a", "cue", "--size", "8MiB")
        is_back = until(lambda: "FLOCK-READY boot 2" in console(c, flock, "a")(), 90, 0.5)
        return is_back, f"the guest powered off late, and is {shown(c, flock, 'a')['state']}"


conclude(check)
