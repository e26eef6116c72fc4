"""`job cutover --force` takes the disks of guests that it has only paused, under QEMU and under libvirt. A follower
whose guest has begun to write to an overlay, past its bitmap, fails and leaves no flock. No guest is stopped for a
flock that no host could start."""

from contextlib import ExitStack

from cluster import cluster
from foreign_vms import (
    MIB,
    Arrival,
    UnderLibvirt,
    UnderQemu,
    expect_failure,
    expect_success,
    judged,
    libvirt,
)
from verdict import conclude


def steps() -> str:
    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "2ms") as c, ExitStack() as stack:
        stack.enter_context(libvirt(c.scratch))
        it = Arrival(c, stack)
        lost = it.add(UnderQemu, "lost", qcow2=20 * MIB)
        follower, job = it.follow()
        lost.qmp("blockdev-snapshot-sync", device="d0", **{"snapshot-file": "top.qcow2"})
        it.refuses(job, "job", "cutover", job, "--force", "--disks-only")
        expect_failure(follower, "top.qcow2")
        it.expect_no_flock()

        it = Arrival(c, stack)
        it.add(UnderQemu, "db", qcow2=60 * MIB)
        it.add(UnderLibvirt, "web", raw=60 * MIB)
        card = 'nics = [{ mac = "52:54:00:00:00:01", network = "no-bridge" }]'
        it.file.write_text(f"{it.file.read_text()}{card}\n")
        follower, job = it.follow()
        it.refuses("no-bridge", "job", "cutover", job, "--force")
        it.expect_no_flock(is_tidy=False)
        for vm in it.vms:
            # A write through the monitor would not heed the pause.
            vm.rest()
            for _ in range(12):
                vm.write(is_last=True)
        expect_success(it.start("job", "cutover", job, "--force", "--disks-only"))
        it.expect_arrived(follower)
        return "both arrived whole"


conclude(judged(steps))
