# Expected to fail: Under a QEMU hook whose monitor never dials the agent, `launch` waits without end.
# Takes 5 minutes
"""Under a QEMU hook whose QEMU cannot reach the agent, `launch` fails and names the socket. It works once
the hook is mended. In the control the hook is sound from the start."""

from client_tools import attempt
from cluster import cluster
from own_libvirt import Libvirt
from real_guests import kill_qemus, load, qemus, vm
from verdict import CONTROL, conclude, until


def check() -> tuple[bool, str]:
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        load(c, "east", "f", vm(c.scratch, "a"))
        virt = Libvirt(c, c.nodes("east", "host")[0], "f", ["a"])
        try:
            hook, launch = virt.home / "hook", ("launch", "east:f", "--disks-only")
            sound = hook.read_text()
            if not CONTROL:
                hook.write_text(sound.replace("\n", "\nFLOCKSHIFT_AGENT=/nowhere\n", 1))
                status, reply = attempt(c, *launch, timeout=300)
                if not status or "mon.sock" not in reply["error"]:
                    return False, f"the launch ended with {status}: {reply}"
                if not until(lambda: not qemus(c), 120):
                    return False, "the launch failed, and left its QEMU"
                hook.write_text(sound)
            return c.works(*launch, timeout=300), "it was launched with a sound hook"
        finally:
            kill_qemus(c)
            virt.close()


conclude(check)
