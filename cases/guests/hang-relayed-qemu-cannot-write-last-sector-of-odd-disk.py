# Expected to fail: A QEMU behind a relay cannot write the last sector of a disk whose length is not whole sectors.
"""A QEMU behind a relay can write the last sector of a disk whose length is not whole sectors.

In the control it dials the disk itself."""

import os
import subprocess

from cluster import cluster
from two_sites import uri
from verdict import CONTROL, conclude, need

WHOLE = 1 << 20


def check() -> tuple[bool, str]:
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1) as c:
        (image := c.scratch / "odd.raw").write_bytes(os.urandom(WHOLE + 100))
        c.load("east", "shop", {"a": {"d": image}}, "base")
        c.run("launch", "east:shop", "--disks-only")
        export, socket = uri(c, "east:shop").split("socket=")
        near = c.scratch / "relay"
        with subprocess.Popen(["socat", f"unix-listen:{near}", f"unix:{socket}"]) as relay:
            need(near.exists, 60, "the relay")
            disk = f"{export}socket={socket if CONTROL else near}"
            requests = ["-c", f"write -P 7 {WHOLE} 512", "-c", f"read -P 7 {WHOLE} 512"]
            ran = subprocess.run(
                ["qemu-io", "-f", "raw", *requests, disk], capture_output=True, text=True
            )
            relay.kill()
        return not ran.returncode, f"qemu-io: {(ran.stdout + ran.stderr).splitlines()[0]}"


conclude(check)
