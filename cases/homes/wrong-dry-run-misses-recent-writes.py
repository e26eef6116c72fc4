"""A dry run of a copy or a move counts what guests have just written, and not what they have zeroed.

In the control a snapshot comes before each dry run."""

import os

from cluster import cluster
from two_sites import make, put, snapshots
from verdict import CONTROL, conclude

MIB = 1 << 20


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "20ms") as c:
        make(c, mib=12, vms="ab")
        c.run("copy", "east:shop@base", "west")
        c.run("launch", "east:shop", "--disks-only")
        steps = [
            ("copy", "a", os.urandom(12 * MIB), 12),
            ("move", "b", os.urandom(12 * MIB), 24),
            ("copy", "a", bytes(12 * MIB), 12),
        ]
        for command, vm, data, mib in steps:
            put(c, "east:shop", data, vm=vm)
            if CONTROL:
                c.run("snapshot", "east:shop")
            before = snapshots(c, "east:shop")
            forecast = c.run(command, "east:shop", "west", "--dry-run")["link_bytes"] / MIB
            if not 0.8 * mib < forecast < 1.2 * mib:
                return False, f"{command} forecast {forecast:.1f} MiB for {mib}"
            if snapshots(c, "east:shop") != before:
                return False, "a dry run left a snapshot"
        c.kill(c.nodes("east", "host")[0])
        blind = c.run("move", "east:shop", "west", "--force", "--dry-run")
        return blind["omits_latest_writes"], f"with the host dead it said {blind}"


conclude(check)
