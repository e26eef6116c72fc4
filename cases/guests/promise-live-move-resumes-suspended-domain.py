"""A libvirt domain that is suspended while its memory crosses is not moved, and stays suspended."""

import time

from cluster import cluster
from own_libvirt import at_both_sites
from real_guests import load, qemus, vm
from verdict import (
    CONTROL,
    conclude,
    need,
)

DOMAIN = "default:f:a"


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--link", "50mbit") as c:
        load(c, "east", "f", vm(c.scratch, "a", script="while sleep 0.2; do echo TICK; done"))
        with at_both_sites(c, "f", ["a"]) as hosts:
            c.run("launch", "east:f", "--disks-only")
            need(lambda: "TICK" in hosts["east"].console("a"), 90, "the guest")

            def suspend():
                return hosts["east"].virsh("suspend", DOMAIN).check_returncode()

            if CONTROL:
                suspend()
                time.sleep(1)
            job = c.run("move", "east:f", "west", "--live", "--max-pause", "3s", "--detach")["job"]
            if not CONTROL:
                need(lambda: len(qemus(c)) == 2, 60, "the destination's QEMU")
                suspend()
                if "memory" not in c.run("job", "show", job)["step"]:
                    raise RuntimeError("the suspension came too late")
            moved = c.works("job", "wait", job, timeout=120)
            time.sleep(3)
            home = c.run("show", "east:f")["home"]
            before = hosts[home].console("a").count("TICK")
            time.sleep(3)
            state, ticks = (
                hosts[home].virsh("domstate", DOMAIN).stdout.strip(),
                hosts[home].console("a").count("TICK") - before,
            )
            return (
                state == "paused" and not ticks,
                f"the move {'succeeded' if moved else 'failed'}, and the suspended domain is {state} at {home} ({ticks} ticks in 3 s)",
            )


conclude(check)
