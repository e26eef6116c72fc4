"""A guest that moves live finds its disks as it left them, or the move is refused and leaves it running.

Each host's domain XML gives it a local file as a scratch disk, as for swap. Its memory then goes on
over the other host's file. libvirt's own migration refuses that. In the control the disk is the flock's."""

import os

from client_tools import attempt
from cluster import cluster
from own_libvirt import at_both_sites
from real_guests import load, vm
from verdict import CONTROL, conclude, need

DISK = """<disk type='file'><driver name='qemu' type='raw'/><source file='{}'/>
<target dev='vdz' bus='virtio'/></disk></devices>"""
SCRIPT = """echo paid | dd of=/dev/vdb bs=4k conv=sync,fsync
while sleep 0.5; do echo FOUND [$(dd if=/dev/vdb bs=4k count=1 iflag=direct 2>/dev/null | tr -d '\\0')]; done"""


def check() -> tuple[bool, str]:
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        own = '{ name = "scratch", size = "8MiB" }' if CONTROL else ""
        load(c, "east", "f", vm(c.scratch, "a", script=SCRIPT, disks=own))
        with at_both_sites(c, "f", ["a"]) as hosts:
            for host in () if CONTROL else hosts.values():
                xml, file = host.home / "default/f/a.xml", host.home / "scratch.raw"
                file.touch()
                os.truncate(file, 8 << 20)
                xml.write_text(xml.read_text().replace("</devices>", DISK.format(file)))

            def reads(site: str) -> int:
                return hosts[site].console("a").count("FOUND [")

            need(lambda: c.works("launch", "east:f", "--disks-only", timeout=200), 200, "a launch")
            need(lambda: "FOUND [paid]" in hosts["east"].console("a"), 300, "the guest's write")
            move = "move", "east:f", "west", "--live", "--max-pause", "60s"
            status, reply = attempt(c, *move, timeout=500)
            if status:
                count = reads("east")
                need(lambda: reads("east") > count, 60, "the guest to run on")
                return not CONTROL, f"refused: {reply['error']}"
            need(lambda: reads("west") > 2, 120, "the guest to go on at west")
            is_kept = "FOUND []" not in hosts["west"].console("a")
            return is_kept, f"it runs on at west, and reads what it had synced: {is_kept}"


conclude(check)
