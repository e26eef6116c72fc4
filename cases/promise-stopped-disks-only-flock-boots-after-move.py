# Expected to fail: see the known issues in the README.
"""A flock that was launched with --disks-only is not booted by Flockshift after a move, also if it was stopped first.

--control moves it without stopping it."""

from cluster import cluster
from two_sites import attempt, make
from verdict import CONTROL, conclude


def scenario():
    from real_guests import qemus

    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "20ms") as c:
        make(c)
        c.run("launch", "east:shop", "--disks-only")
        if not CONTROL:
            c.run("stop", "east:shop")
        try:
            reply, error = attempt(c, "move", "east:shop", "west")
            started = qemus(c)
            if error:
                return not started and "disks-only" in error, f"refused: {error}"
            _, refusal = attempt(c, "launch", "west:shop", "--disks-only")
            return (
                not started,
                f"at west the VM is {reply['vms'][0]['state']}, with {len(started)} QEMU of Flockshift's own; `launch --disks-only`: {refusal or 'fine'}",
            )
        finally:
            attempt(c, "stop", "west:shop", "--force")


conclude(scenario)
