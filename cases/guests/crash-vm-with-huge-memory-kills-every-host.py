"""Launching a VM whose `memory` no host could give fails that launch alone, and leaves the host agents running."""

import resource
import time

from client_tools import attempt
from cluster import cluster, noise
from nbd import Disk, NbdError
from real_guests import load, vm
from verdict import CONTROL, conclude

# Stands for hosts of 32 GiB: by default, Linux refuses any one allocation that exceeds its RAM and swap.
HOST_BYTES = 32 << 30


def check():
    resource.setrlimit(resource.RLIMIT_DATA, (HOST_BYTES, HOST_BYTES))
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 3, "--cache", "64MiB") as c:
        c.load("east", "other", {"db": {"root": noise(c.scratch / "db.raw", 1)}}, "first")
        c.run("launch", "east:other", "--disks-only")
        uri = c.disks("east:other")[0]

        def dead():
            return [host["name"] for host in c.nodes("east", "host") if not host["pid"]]

        memory = "8192MiB" if CONTROL else "8192GiB"
        load(c, "east", "typo", vm(c.scratch, "a", memory=memory), flags=("--project", "acme"))
        status, said = attempt(c, "launch", "east:typo", "--project", "acme", timeout=45)
        print("launch:", status, said.get("error"))
        died = dead()
        for name in died:
            attempt(c, "dev", "start", name, "--dir", c.home, timeout=20)
        time.sleep(20 if died else 0)
        try:
            is_served = bool(Disk(uri, 10).read(0, 512))
        except (OSError, NbdError):
            is_served = False
        return not died and is_served, (
            f"{len(died)} of 3 agents died, and {len(dead())} again after a restart; "
            f"another project's disk is {'' if is_served else 'not '}served"
        )


conclude(check)
