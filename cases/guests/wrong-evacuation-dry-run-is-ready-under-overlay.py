"""An evacuation's dry run is not ready while a guest writes to a disk that is not the flock's, since its move is refused.

The disks hook stands in for libvirt. In the control there is no such disk."""

from client_tools import attempt
from cluster import cluster, noise
from hooks import set_hooks, status_by
from verdict import CONTROL, conclude, need, until


def check() -> tuple[bool, str]:
    with cluster("--nodes", 1, "--hosts", 1, "--link-nodes", 1, "--rtt", "2ms") as c:
        on = c.scratch / "on"
        set_hooks(
            c,
            c.nodes("east", "host")[0],
            start=f"#!/bin/sh\ntouch {on}\n",
            stop=f"#!/bin/sh\nrm -f {on}\n",
            status=status_by(str(on)),
            disks="#!/bin/sh\n" + ("" if CONTROL else f"[ ! -e {on} ] || echo vdb /swap.raw\n"),
        )
        c.load("east", "f", {"a": {"d": noise(c.scratch / "d.raw", 1)}}, "first")
        need(lambda: c.works("launch", "east:f", "--disks-only"), 120, "a launch")

        def names_disk() -> bool:
            return "vdb" in str(attempt(c, "site", "evacuate", "east", "west", "--dry-run"))

        # A hook that is slow fails no dry run.
        is_named = bool(until(names_disk, 0 if CONTROL else 60, 0.5))
        return is_named != CONTROL, f"the dry run names the disk: {is_named}"


conclude(check)
