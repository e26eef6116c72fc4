"""A libvirt guest that syncs numbered blocks to its disk `data`, on which a backup script may put an overlay."""

import re
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from client_tools import attempt
from cluster import Cluster, cluster, uris
from hooks import set_hooks
from nbd import Disk
from own_libvirt import Libvirt, at_both_sites
from real_guests import load, vm
from verdict import CONTROL, SetUpFailed, need

DOMAIN = "default:f:a"
SCRIPT = """! grep -q paid /dev/vdb || exit
for n in $(seq 2000); do
  echo paid | dd of=/dev/vdb bs=4k seek=$n conv=sync,fsync 2>/dev/null && echo SYNCED $n .; sleep 0.3
done"""


class Guest:
    def __init__(self, c: Cluster, host: Libvirt, west: Libvirt) -> None:
        self.c, self.host, self.west = c, host, west

    def virsh(self, line: str) -> None:
        if (done := self.host.virsh(*line.split())).returncode:
            raise SetUpFailed(done.stderr)

    def synced(self) -> list[int]:
        return list(map(int, re.findall(r"SYNCED (\d+) \.", self.host.console("a"))))

    def await_writes(self) -> None:
        count = len(self.synced())
        need(lambda: len(self.synced()) > count + 5, 300, "the guest's writes")

    def add_overlay(self) -> None:
        disks = f"--diskspec vda,snapshot=no --diskspec vdb,file={self.host.home}/backup.qcow2"
        self.virsh(f"snapshot-create-as {DOMAIN} --disk-only --atomic --no-metadata {disks}")
        self.await_writes()

    def merge_overlay(self) -> None:
        self.virsh(f"blockcommit {DOMAIN} vdb --active --pivot")

    def error_of(self, *words: str) -> str:
        """Empty if the command succeeds."""
        status, said = attempt(self.c, *words, timeout=500)
        return said["error"] if status else ""

    def lacked_by(self, flock: str, blocks: list[int]) -> list[int]:
        """Those of the blocks that the flock's served disk lacks."""
        disk = Disk(uris(self.c.run("show", flock))["a", "data"])
        lacking = [n for n in blocks if disk.read(n * 4096, 4) != b"paid"]
        disk.close()
        return lacking

    def judge_move(self, sign_of_life: str, *flags: str) -> tuple[bool, str]:
        """Under an overlay, which the control merges first, a move must be refused or take every write."""
        self.add_overlay()
        if CONTROL:
            self.merge_overlay()
        if error := self.error_of("move", "east:f", "west", *flags):
            self.await_writes()
            return not CONTROL and "vdb" in error, f"refused: {error}"
        need(lambda: sign_of_life in self.west.console("a"), 120, "the guest at west")
        lost = self.lacked_by("west:f", self.synced())
        return not lost, f"it runs at west, without {len(lost)} of {len(self.synced())} writes"


@contextmanager
def writing_guest(*plain_hooks: str) -> Iterator[Guest]:
    """It runs as `east:f` under the packaged QEMU hook, or else under these packaged hooks."""
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        data = '{ name = "data", size = "8MiB" }'
        load(c, "east", "f", vm(c.scratch, "a", script=SCRIPT, disks=data))
        with at_both_sites(c, "f", ["a"]) as sites:
            east = sites["east"]
            if plain_hooks:
                start = east.swap_hooks("f/a")["start"]
                path = str(Path("packaging/libvirt-start.sh").resolve())
                scripts = {
                    kind: start.replace(path, path.replace("-start.sh", f"-{kind}.sh"))
                    for kind in plain_hooks
                }
                set_hooks(c, c.nodes("east", "host")[0], **scripts)
            need(lambda: c.works("launch", "east:f", "--disks-only", timeout=200), 200, "a launch")
            guest = Guest(c, east, sites["west"])
            guest.await_writes()
            yield guest
