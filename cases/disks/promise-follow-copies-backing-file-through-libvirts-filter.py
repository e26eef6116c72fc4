"""Nothing is added to the source's files. This libvirt guest's disk is a thin overlay with `copy_on_read='on'`, which is
a filter in QEMU. It must stay thin, and arrive whole. The control has no copy-on-read."""

from contextlib import ExitStack

from cluster import cluster
from foreign_vms import (
    MIB,
    Arrival,
    UnderLibvirt,
    expect,
    expect_success,
    judged,
    libvirt,
    virsh,
)
from verdict import CONTROL, conclude


def steps() -> str:
    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "2ms") as c, ExitStack() as stack:
        stack.enter_context(libvirt(c.scratch))
        it = Arrival(c, stack)
        db = it.add(UnderLibvirt, "db", qcow2=200 * MIB)
        (disk,), write = db.disks, db.write
        db.write = lambda is_last=False: is_last and write(is_last)
        virsh("destroy", "db")
        with disk.with_suffix(".raw").open("r+b") as base:
            base.write(b"base" * (150 * MIB // 4))
        option = "" if CONTROL else "copy_on_read='on' "
        xml = c.scratch / "db.xml"
        xml.write_text(virsh("dumpxml", "db").replace("discard=", option + "discard="))
        virsh("define", xml)
        virsh("start", "db")

        before = disk.stat().st_blocks * 512 // MIB
        follower, job = it.follow()
        after = disk.stat().st_blocks * 512 // MIB
        saw = f"the idle guest's overlay took {before} MiB before the import, and {after} MiB now"
        expect(after <= before + 4, saw)
        expect_success(it.start("job", "cutover", job, "--disks-only", "--timeout", "5m"))
        it.expect_arrived(follower)
        return saw


conclude(judged(steps))
