"""A suspended domain is not moved live, also if `virsh restore` once brought it back. With --control it
was never saved."""

import time

from cluster import cluster
from own_libvirt import at_both_sites
from real_guests import load, shown, vm
from two_sites import attempt
from verdict import CONTROL, conclude, need

DOMAIN = "default:f:a"


def check() -> tuple[bool, str]:
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        load(c, "east", "f", vm(c.scratch, "a"))
        with at_both_sites(c, "f", ["a"]) as virts:
            east = virts["east"]
            need(lambda: c.works("launch", "east:f", "--disks-only"), 60, "the launch")
            need(lambda: "FLOCK-READY" in east.console("a"), 120, "the guest")
            if not CONTROL:
                east.virsh("save", DOMAIN, str(east.home / "saved")).check_returncode()
                time.sleep(2)
                east.virsh("restore", str(east.home / "saved")).check_returncode()
            need(lambda: shown(c, "east:f", "a")["state"] == "running", 30, "the guest to run")
            c.run("link", "cap", "east", "west", "20mbit")
            job = c.run("move", "east:f", "west", "--live", "--max-pause", "2s", "--detach")["job"]
            need(lambda: virts["west"].virsh("domstate", DOMAIN).returncode == 0, 90, "the move")
            time.sleep(2)
            east.virsh("suspend", DOMAIN).check_returncode()
            c.run("link", "cap", "east", "west", "1gbit")
            error = attempt(c, "job", "wait", job)[1]
            time.sleep(3)
            states = {at: it.virsh("domstate", DOMAIN).stdout.strip() for at, it in virts.items()}
            return states["east"] == "paused", f"the domain is {states}; move: {error or 'done'}"


conclude(check)
