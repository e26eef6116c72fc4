"""A hooked guest that has left a host is destroyed there once libvirt answers, also if libvirt was restarting at that moment."""

import sys
import time

from cluster import cluster
from own_libvirt import at_both_sites
from real_guests import load, qemus, vm
from verdict import (
    CONTROL,
    conclude,
    need,
    until,
)

DOMAIN = "default:f:a"


def check():
    with cluster("--nodes", 3, "--hosts", 1) as c:
        load(
            c,
            "east",
            "f",
            vm(c.scratch, "a", script="sync; while sleep 0.2; do echo TICK; done"),
        )
        with at_both_sites(c, "f", ["a"]) as hosts:
            east, west = hosts["east"], hosts["west"]
            c.run("launch", "east:f", "--disks-only")
            need(lambda: "FLOCK-READY" in east.console("a"), 90, "the guest")
            # The journal of its file system settles.
            time.sleep(8)
            if not CONTROL:
                east.stop()
            how = ["--live", "--max-pause", "5s"] if "--live" in sys.argv else ["--force"]
            moved = c.works("move", "east:f", "west", *how)
            time.sleep(2)
            if not CONTROL:
                east.start()
            if not moved:
                return len(qemus(c)) == 1, "the move was refused"
            need(lambda: "TICK" in west.console("a"), 90, "the guest at the destination")
            ticks = {site: host.console("a").count("TICK") for site, host in hosts.items()}
            if until(lambda: len(qemus(c)) == 1, 40):
                return True, "the source's domain was destroyed"
            ticks = {
                site: host.console("a").count("TICK") - ticks[site] for site, host in hosts.items()
            }
            states = {
                site: host.virsh("domstate", DOMAIN).stdout.strip() for site, host in hosts.items()
            }
            return (
                False,
                f"40 s after `move {how[0]}`, with libvirt back, the domain is {states}; its ticks meanwhile: {ticks}",
            )


conclude(check)
