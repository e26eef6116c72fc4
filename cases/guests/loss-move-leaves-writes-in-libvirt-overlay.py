"""Under the QEMU hook, a move that shuts the guest down takes every write that it has synced, or is refused.

A backup script has put an overlay on one disk with `virsh snapshot-create-as --disk-only`, and the
move comes before its `blockcommit`. In the control that has been done."""

import re

from client_tools import attempt
from cluster import cluster, uris
from nbd import Disk
from own_libvirt import at_both_sites
from real_guests import load, vm
from verdict import CONTROL, SetUpFailed, conclude, need

DOMAIN = "default:f:a"
SCRIPT = """! grep -q paid /dev/vdb || exit
for n in $(seq 2000); do
  echo paid | dd of=/dev/vdb bs=4k seek=$n conv=sync,fsync 2>/dev/null && echo SYNCED $n .; sleep 0.3
done"""


def check() -> tuple[bool, str]:
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        data = '{ name = "data", size = "8MiB" }'
        load(c, "east", "f", vm(c.scratch, "a", script=SCRIPT, disks=data))
        with at_both_sites(c, "f", ["a"]) as hosts:
            east = hosts["east"]

            def virsh(line: str) -> None:
                if (done := east.virsh(*line.split())).returncode:
                    raise SetUpFailed(done.stderr)

            def synced() -> list[int]:
                return list(map(int, re.findall(r"SYNCED (\d+) \.", east.console("a"))))

            def await_writes() -> None:
                count = len(synced())
                need(lambda: len(synced()) > count + 5, 300, "the guest's writes")

            need(lambda: c.works("launch", "east:f", "--disks-only", timeout=200), 200, "a launch")
            await_writes()
            disks = f"--diskspec vda,snapshot=no --diskspec vdb,file={east.home}/backup.qcow2"
            virsh(f"snapshot-create-as {DOMAIN} --disk-only --atomic --no-metadata {disks}")
            await_writes()
            if CONTROL:
                virsh(f"blockcommit {DOMAIN} vdb --active --pivot")
            move = "move", "east:f", "west"
            status, reply = attempt(c, *move, timeout=500)
            if status:
                await_writes()
                return not CONTROL, f"refused: {reply['error']}"
            need(lambda: "FLOCK-READY" in hosts["west"].console("a"), 120, "the boot at west")
            disk = Disk(uris(c.run("show", "west:f"))["a", "data"])
            lost = [n for n in synced() if disk.read(n * 4096, 4) != b"paid"]
            disk.close()
            return not lost, f"it has booted at west, without {len(lost)} of {len(synced())} writes"


conclude(check)
