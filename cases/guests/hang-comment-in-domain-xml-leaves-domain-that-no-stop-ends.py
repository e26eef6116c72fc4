"""The packaged QEMU hook starts a domain whose XML has a `<qemu:commandline>` that is commented out.

If the launch fails, no domain may stay to block the next. In the control the element is deleted."""

import re

from client_tools import attempt
from cluster import cluster
from own_libvirt import Libvirt
from real_guests import kill_qemus, load, vm
from verdict import CONTROL, conclude, need


def check():
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        load(c, "east", "f", vm(c.scratch, "a"))
        virt = Libvirt(c, c.nodes("east", "host")[0], "f", ["a"])
        try:
            xml = virt.home / "default/f/a.xml"
            sound = xml.read_text()
            element = r"(?s)<qemu:commandline>.*</qemu:commandline>"
            xml.write_text(re.sub(element, "" if CONTROL else r"<!-- \g<0> -->", sound))
            need(lambda: c.run("status", "east")["healthy"], 60, "the host")
            if not attempt(c, "launch", "east:f", "--disks-only")[0]:
                need(lambda: "boot 1" in virt.console("a"), 120, "the guest")
                return True, "the guest booted"
            c.run("stop", "east:f", "--force")
            left = virt.virsh("list", "--name").stdout.split()
            xml.write_text(sound)
            error = attempt(c, "launch", "east:f", "--disks-only")[1].get("error") or "it boots"
            return False, f"the launch failed; `stop --force` left {left}; mended: {error[-70:]}"
        finally:
            kill_qemus(c)
            virt.close()


conclude(check)
