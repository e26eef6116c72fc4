"""`virt-install` and virt-manager leave an empty CD drive in a guest. libvirt shows that drive's format only in the stored
definition, though it would start the domain again just as it is. The cutover must shut the guest down, and the flock must
arrive whole. In the control the guest has no CD drive."""

from contextlib import ExitStack

from cluster import cluster
from foreign_vms import MIB, PATIENCE, Arrival, UnderLibvirt, expect, judged, libvirt, virsh
from verdict import CONTROL, conclude

DRIVE = (
    "<disk type='file' device='cdrom'><driver name='qemu' type='raw'/>"
    "<target dev='hdc' bus='ide'/><readonly/></disk>"
)


def steps() -> str:
    with cluster("--nodes", 1, "--hosts", 1, "--rtt", "2ms") as c, ExitStack() as stack:
        stack.enter_context(libvirt(c.scratch))
        it = Arrival(c, stack)
        db = it.add(UnderLibvirt, "db", raw=20 * MIB)
        if not CONTROL:
            (drive := c.scratch / "drive.xml").write_text(DRIVE)
            virsh("attach-device", "db", drive, "--config")
        virsh("destroy", "db")
        virsh("start", "db")
        db.expect_running()
        follower, job = it.follow()
        cutover = it.start("job", "cutover", job, "--disks-only", "--timeout", "5m")
        errors = cutover.communicate(timeout=3 * PATIENCE)[1].strip()
        expect(not cutover.returncode, errors)
        it.expect_arrived(follower)
        return "it arrived whole"


conclude(judged(steps))
