# Expected to fail: see the README's known issues.
"""Under the packaged libvirt hooks and the manual's domain XML, a guest reads the UUID of its flock file
at every launch. With --control the XML states that UUID too."""

import re

from cluster import cluster
from own_libvirt import Libvirt
from real_guests import kill_qemus, load, vm
from verdict import CONTROL, conclude, need

UUID = "4c4c4544-0042-3510-8052-b4c04f385931"
SCRIPT = "mount -t sysfs sys /sys; echo UUID $(cat /sys/class/dmi/id/product_uuid) ."


def check():
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        load(c, "east", "f", vm(c.scratch, "a", script=SCRIPT, more=f'uuid = "{UUID}"'))
        virt = Libvirt(c, c.nodes("east", "host")[0], "f", ["a"])
        try:
            if CONTROL:
                xml = virt.home / "default/f/a.xml"
                xml.write_text(xml.read_text().replace("</name>", f"</name><uuid>{UUID}</uuid>"))

            def seen():
                return re.findall(r"UUID (\S*) ?\.", virt.console("a"))

            for boots in 1, 2:
                need(lambda: c.works("launch", "east:f", "--disks-only"), 60, "the launch")
                need(lambda n=boots: len(seen()) == n, 120, "the guest's word")
                c.run("stop", "east:f", "--force")
            return seen() == [UUID, UUID], f"the file has {UUID}, and the guest read {seen()}"
        finally:
            kill_qemus(c)
            virt.close()


conclude(check)
