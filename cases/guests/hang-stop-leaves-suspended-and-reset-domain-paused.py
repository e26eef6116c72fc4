"""`stop` lets a domain that was suspended run so that it can shut down, also if it has been reset since.

The control leaves out `virsh reset`."""

from client_tools import start
from cluster import cluster
from own_libvirt import at_both_sites
from real_guests import load, vm
from verdict import CONTROL, conclude, need, until

DOMAIN = "default:f:a"


def check() -> tuple[bool, str]:
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        load(c, "east", "f", vm(c.scratch, "a"))
        with at_both_sites(c, "f", ["a"]) as hosts:
            host = hosts["east"]
            c.run("launch", "east:f", "--disks-only")
            need(lambda: "FLOCK-READY" in host.console("a"), 300, "the guest")
            for verb in ["suspend"] if CONTROL else ["suspend", "reset"]:
                host.virsh(verb, DOMAIN).check_returncode()
            stop = start(c, "stop", "east:f", "--timeout", "400s")
            try:
                if not until(lambda: "paused" not in host.virsh("domstate", DOMAIN).stdout, 45, 1):
                    return False, "the domain stays paused, so the stop can only time out"
                return stop.wait() == 0, f"the stop exited with {stop.returncode}"
            finally:
                stop.kill()


conclude(check)
