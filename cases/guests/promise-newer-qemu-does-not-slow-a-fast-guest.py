"""A guest that outruns the link is slowed before its live move is given up, under QEMU 9 or later too."""

from cluster import cluster
from newer_qemu import newer_qemu, restart_hosts
from real_guests import console, load, shown, vm
from two_sites import attempt
from verdict import CONTROL, conclude, need

SCRIPT = "while :; do dd if=/dev/urandom of=/heap bs=1M count=24 conv=notrunc 2> /dev/null; done"


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--link", "20mbit", "--cache", "64MiB") as c:
        for site in ["east", "west"] * (not CONTROL):
            restart_hosts(c, site, qemu=newer_qemu())
        load(c, "east", "f", vm(c.scratch, "a", script=SCRIPT, memory="160MiB"))
        c.run("launch", "east:f")
        need(lambda: "FLOCK-READY" in console(c, "east:f", "a")(), 120, "the guest")
        error = attempt(c, "move", "east:f", "west", "--live", timeout=600)[1]
        state = shown(c, "east:f" if error else "west:f", "a")["state"]
        return "cannot be slowed" not in str(error), f"the guest is {state}; the move said {error}"


conclude(check)
