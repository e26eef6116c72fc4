"""Under the QEMU hook, a guest moves live though it has not used some of its disks since its agent restarted.
In the control the agent does not restart."""

from client_tools import attempt
from cluster import cluster, noise
from own_libvirt import at_both_sites
from real_guests import load, vm
from verdict import CONTROL, conclude, need


def check() -> tuple[bool, str]:
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        image = noise(c.scratch / "idle.raw", 1)
        disks = ", ".join(f'{{ name = "idle{n}", image = "{image}" }}' for n in range(4))
        load(c, "east", "f", vm(c.scratch, "a", disks=disks))
        with at_both_sites(c, "f", ["a"]) as hosts:
            launch = "launch", "east:f", "--disks-only"
            need(lambda: c.works(*launch, timeout=200), 200, "the launch")
            need(lambda: "FLOCK-READY" in hosts["east"].console("a"), 400, "the guest to boot")
            if not CONTROL:
                host = c.nodes("east", "host")[0]
                c.kill(host)
                c.dev("start", host["name"])
            move = "move", "east:f", "west", "--live", "--max-pause", "60s"
            status, reply = attempt(c, *move, timeout=500)
            if status:
                return False, reply["error"]
            state = hosts["west"].virsh("domstate", "default:f:a").stdout.strip()
            return state == "running", f"it moved, and is {state}"


conclude(check)
