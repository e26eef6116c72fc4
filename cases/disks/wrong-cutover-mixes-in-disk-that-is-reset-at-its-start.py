"""Something puts a libvirt guest's image back to its first state at each start, as a hook may for a lab's machine. A
`virsh` of the case's own does that here, in place. The guest writes C and A, and B beside C as it shuts down. The flock
must have all three, unless the cutover is refused. In the control nothing resets the image."""

import os
import shutil
from contextlib import ExitStack

from cluster import cluster, uris
from foreign_vms import (
    MIB,
    PATIENCE,
    Arrival,
    UnderLibvirt,
    expect,
    expect_success,
    judged,
    libvirt,
)
from nbd import Disk
from verdict import CONTROL, conclude

PLACES = {"C": 41 * MIB, "A": 20 * MIB, "B": 40 * MIB}


def steps() -> str:
    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "2ms") as c, ExitStack() as stack:
        stack.enter_context(libvirt(c.scratch))
        it, path, wrapper = Arrival(c, stack), os.environ["PATH"], c.scratch / "bin/virsh"
        db = it.add(UnderLibvirt, "db", raw=60 * MIB)
        db.write = lambda is_last=False: setattr(db, "writes", db.writes + 1)
        (image,), first = db.disks, c.scratch / "first.raw"
        shutil.copy(image, first)

        def write(mark: str) -> bool:
            line = f"write -P {ord(mark)} {PLACES[mark]} 4k"
            db.hmp(f'qemu-io -d virtio-disk0/virtio-backend "{line}"')
            return True

        write("C")
        write("A")
        db.on_button = lambda: write("B")
        wrapper.parent.mkdir()
        reset = "true" if CONTROL else f"cp {first} {image}"
        wrapper.write_text(
            f'#!/bin/sh\nif [ "$1" = start ]; then {reset}; fi\nexec {shutil.which("virsh")} "$@"\n'
        )
        wrapper.chmod(0o755)
        os.environ["PATH"] = f"{wrapper.parent}:{path}"
        follower, job = it.follow()
        os.environ["PATH"] = path

        cutover = it.start("job", "cutover", job, "--disks-only", "--timeout", "5m")
        errors = cutover.communicate(timeout=3 * PATIENCE)[1]
        if cutover.returncode and not CONTROL:
            it.expect_no_flock(is_tidy=False)
            return f"the cutover was refused: {errors}"
        disk = Disk(uris(expect_success(follower))["db", "d0"])
        has = [mark for mark, at in PLACES.items() if disk.read(at, 1) == mark.encode()]
        disk.close()
        saw = f"the guest wrote C, A and B in turn, and the flock has {has}"
        expect(len(has) == len(PLACES), saw)
        return saw


conclude(judged(steps))
