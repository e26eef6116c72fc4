# Expected to fail: see the known issues in the README.
"""An `export --force` that is interrupted never leaves a flock.toml that imports some disks of one snapshot and some of another."""

import os
import signal
import time

from client_tools import SMALL, attempt, finish, start
from cluster import cluster, noise
from verdict import (
    CONTROL,
    conclude,
)

VMS = [f"vm{number}" for number in range(60)]


def check() -> tuple[bool, str]:
    with cluster(*SMALL) as c:
        days = {day: noise(c.scratch / f"{day}.raw", 2) for day in ("monday", "tuesday")}
        for day, image in days.items():
            c.load("east", "shop", {vm: {"root": image} for vm in VMS}, day)
        out, reached = c.scratch / "backup", 0
        for trial in range(10):
            c.run("export", "east:shop@monday", out, "--force")
            files = [out / vm / "root.raw" for vm in VMS]
            inodes = [os.stat(file).st_ino for file in files]
            export = start(c, "export", "east:shop@tuesday", out, "--force")
            # The trigger: one Ctrl-C, once the first disk has been replaced.
            while export.poll() is None and all(
                file.exists() and file.stat().st_ino == inode
                for file, inode in zip(files, inodes, strict=False)
            ):
                time.sleep(0.0002)
            if not CONTROL:
                export.send_signal(signal.SIGINT)
            reached += finish(export)[0] != 0 or CONTROL
            if not (out / "flock.toml").exists():
                continue
            if attempt(c, "import", out / "flock.toml", "west")[0]:
                continue
            c.run("export", "west:shop", c.scratch / "again", "--force")
            c.run("rm", "west:shop", "--yes")
            got = [(c.scratch / "again" / vm / "root.raw").read_bytes() for vm in VMS]
            counts = {day: got.count(image.read_bytes()) for day, image in days.items()}
            if len(VMS) not in counts.values():
                return (
                    False,
                    f"after a Ctrl-C in try {trial + 1}, the folder imported with status 0 as VMs of two cuts: {counts}",
                )
        return True, f"the folder never imported as a mix ({reached} of 10 exports were caught)"


conclude(check)
