# Expected to fail: Under QEMU 9 or later, `virsh save` fails for some seconds after an agent's restart.
"""Under the QEMU hook and QEMU 9 or later, `virsh save` works though the guest has not used some of its disks since its agent restarted.

In the control the agent does not restart."""

import time

from cluster import cluster, noise
from newer_qemu import newer_qemu
from own_libvirt import at_both_sites
from real_guests import load, shown, vm
from spoilt_move import EMULATOR
from verdict import CONTROL, conclude, need

DOMAIN = "default:f:a"


def check() -> tuple[bool, str]:
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        image = noise(c.scratch / "idle.raw", 1)
        disks = ", ".join(f'{{ name = "idle{n}", image = "{image}" }}' for n in range(4))
        load(c, "east", "f", vm(c.scratch, "a", disks=disks))
        with at_both_sites(c, "f", ["a"]) as hosts:
            east, launch = hosts["east"], ("launch", "east:f", "--disks-only")
            emulator, xml = c.scratch / "qemu", east.home / "default/f/a.xml"
            emulator.write_text(EMULATOR.format(newer_qemu()))
            emulator.chmod(0o755)
            named = f"<devices><emulator>{emulator}</emulator>"
            xml.write_text(xml.read_text().replace("<devices>", named))
            need(lambda: c.works(*launch, timeout=200), 200, "the launch")
            need(lambda: "FLOCK-READY" in east.console("a"), 400, "the guest to boot")
            for turn in range(10):
                if not CONTROL:
                    host = c.nodes("east", "host")[0]
                    c.kill(host)
                    c.dev("start", host["name"])
                need(lambda: shown(c, "east:f", "a")["state"] == "running", 120, "the agent")
                time.sleep(2)  # For the agent to have the disks dialled, if it does.
                need(lambda: "running" in east.virsh("domstate", DOMAIN).stdout, 60, "it to run")
                file = str(east.home / "saved")
                for words in ("save", DOMAIN, file), ("restore", file):
                    if (done := east.virsh(*words)).returncode:
                        state = east.virsh("domstate", DOMAIN).stdout.strip()
                        return (
                            False,
                            f"{' '.join(done.stderr.split())}; the domain is {state}, in round {turn}",
                        )
            return True, "it was saved and restored"


conclude(check)
