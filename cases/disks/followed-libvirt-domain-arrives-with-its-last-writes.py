"""libvirt ends a QEMU as soon as its guest is off, and its dirty bitmaps with it. What the guest wrote as it shut
down must reach the flock all the same. A cutover that misses some of it, because a mirror was ended, is given up
and leaves the guest running."""

from contextlib import ExitStack

from cluster import cluster
from foreign_vms import MIB, PATIENCE, Arrival, UnderLibvirt, expect_success, judged, libvirt
from verdict import conclude, need


def steps() -> str:
    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "2ms") as c, ExitStack() as stack:
        stack.enter_context(libvirt(c.scratch))
        it = Arrival(c, stack)
        db = it.add(UnderLibvirt, "db", qcow2=2100 * MIB, raw=300 * MIB)
        follower, job = it.follow()

        db.on_button = lambda: False
        it.refuses("did not shut down", "job", "cutover", job, "--timeout", "1s")
        it.expect_no_flock(is_tidy=False)

        def end_a_mirror() -> bool:
            jobs = db.qmp("query-jobs")
            if jobs:
                db.qmp("job-cancel", id=jobs[0]["id"])
                need(lambda: not list(c.scratch.rglob("follow.sock")), PATIENCE, "the follower")
            # A press that is left over from the last cutover finds no mirror.
            return bool(jobs)

        db.on_button = end_a_mirror
        it.refuses("did not tell of all its last writes", "job", "cutover", job, "--timeout", "5m")
        it.expect_no_flock(is_tidy=False)

        db.on_button = lambda: True
        expect_success(it.start("job", "cutover", job, "--disks-only", "--timeout", "5m"))
        it.expect_arrived(follower)
        return f"all of {db.writes} writes arrived"


conclude(judged(steps))
