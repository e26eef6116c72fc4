"""A QEMU that is run as `kvm`, as Debian offers it, is treated like any other. Its end proves that its
guest is off, and it gets I/O errors if it keeps dialling a launch that has ended."""

import os
import select
import shutil
import subprocess
import time
from contextlib import contextmanager
from urllib.parse import parse_qs, urlparse

from cluster import uris
from partitioned_sites import ALL
from sites_by_hand import main
from verdict import need


def write(qemu, seconds=30) -> str:
    qemu.stdin.write(b'qemu-io root "write 0 4k"\n')
    said, deadline = b"", time.monotonic() + seconds
    while time.monotonic() < deadline and qemu.poll() is None:
        if select.select([qemu.stdout], [], [], 1)[0]:
            said += qemu.stdout.read(65536)
        for outcome in "wrote", "failed":
            if outcome.encode() in said:
                return outcome
    return "no answer"


@contextmanager
def running(s, program, flock):
    s.load("east", flock, {"a": os.urandom(1 << 20)})
    uri = uris(s.run("launch", f"east:{flock}", "--disks-only"))["a", "root"]
    disk = (
        "driver=nbd,node-name=root,export=root,reconnect-delay=86400,"
        f"server.type=unix,server.path={parse_qs(urlparse(uri).query)['socket'][0]}"
    )
    words = [
        "-accel",
        "tcg",
        "-machine",
        "none",
        "-nodefaults",
        "-display",
        "none",
        "-monitor",
        "stdio",
        "-blockdev",
    ]
    pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    qemu = subprocess.Popen([program, *words, disk], bufsize=0, **pipes)
    try:
        need(lambda: write(qemu) == "wrote", 0, "QEMU's first write")
        yield qemu
    finally:
        qemu.kill()
        qemu.wait()


def trial(s, control):  # In the control the link to the same program has the usual name.
    s.site("east", {"e1": ALL})
    program, faults = s.home / ("qemu-system-x86_64" if control else "kvm"), []
    program.symlink_to(shutil.which("qemu-system-x86_64"))
    with running(s, program, "forgotten") as qemu:
        s.stop("e1")
        s.start("e1")
        s.settle("east")
        s.run("stop", "east:forgotten", "--force")
        if (outcome := write(qemu)) != "failed":
            faults.append(f"a write to an ended launch got {outcome} in 30 s")
    with running(s, program, "killed"):
        pass
    has_stopped, reply = s.attempt("stop", "east:killed", "--timeout", 20)
    if not has_stopped:
        faults.append(f"with QEMU gone, stop said: {reply}")
    return not faults, "; ".join(faults) or "the write failed, and the stop worked"


main(trial)
