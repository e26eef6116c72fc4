"""A running QEMU keeps a backing file open that has since been renamed or deleted, but libvirt cannot start another.
Either the flock arrives whole, or the guest runs on. In the control the file stays where it is."""

from contextlib import ExitStack

from cluster import cluster
from foreign_vms import MIB, PATIENCE, Arrival, UnderLibvirt, expect, judged, libvirt, virsh
from verdict import CONTROL, conclude


def steps() -> str:
    with cluster("--nodes", 1, "--hosts", 1, "--rtt", "2ms") as c, ExitStack() as stack:
        stack.enter_context(libvirt(c.scratch))
        it = Arrival(c, stack)
        (overlay,) = it.add(UnderLibvirt, "db", qcow2=20 * MIB).disks
        follower, job = it.follow()
        base, moved = overlay.with_suffix(".raw"), c.scratch / "moved.raw"
        if not CONTROL:
            base.rename(moved)
        cutover = it.start("job", "cutover", job, "--disks-only", "--timeout", "5m")
        errors = cutover.communicate(timeout=3 * PATIENCE)[1].strip()
        if not CONTROL:
            moved.rename(base)
        if not cutover.returncode:
            it.expect_arrived(follower)
            return "it arrived whole"
        expect(not CONTROL and virsh("domstate", "db") == "running", f"it is off: {errors}")
        return f"it runs on: {errors}"


conclude(judged(steps))
