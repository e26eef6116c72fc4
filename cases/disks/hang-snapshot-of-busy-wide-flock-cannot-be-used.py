# Takes 3 minutes.
"""A snapshot of a flock with thousands of disks can be exported, and the flock verified, while its guests write a little.

The flock is within the documented limits, and each disk takes one write in half a minute. The control
exports an idle twin under the same load.
"""

import os
import resource
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import cluster, uris
from nbd import Disk
from two_sites import attempt
from verdict import CONTROL, conclude, skip, wait_for

VMS, DISKS, WRITERS = 1000, 8, 32
# Just over the age at which a disk is folded, so that the folds are spread evenly.
PERIOD_S = 32


def write(disks, laps, over):
    while not over.is_set():
        for disk in disks:
            due = time.monotonic() + PERIOD_S / len(disks)
            disk.write(0, os.urandom(512) * 8)
            if over.wait(due - time.monotonic()):
                return
        laps.append(1)


def scenario():
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    if most < 2 * VMS * DISKS:
        skip("this case needs 16,000 open files")
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    with cluster("--nodes", 3, "--hosts", 2, "--cache", "32MiB") as c:
        listed = ", ".join(f'{{ name = "d{n}", size = "8MiB" }}' for n in range(DISKS))
        vms = "".join(f'[[vm]]\nname = "v{n}"\ndisks = [{listed}]\n' for n in range(VMS))
        for name in "busy", "idle":
            (c.scratch / "flock.toml").write_text(f'name = "{name}"\n{vms}')
            c.run("import", c.scratch / "flock.toml", "east", "--snapshot", "base")
        disks = [Disk(uri) for uri in uris(c.run("launch", "east:busy", "--disks-only")).values()]
        laps, over = [], threading.Event()
        with ThreadPoolExecutor(WRITERS) as pool:
            try:
                for n in range(WRITERS):
                    pool.submit(write, disks[n::WRITERS], laps, over)
                wait_for("a write to every disk", lambda: len(laps) >= WRITERS, 300)
                name, began = "east:idle@base" if CONTROL else "east:busy@base", time.monotonic()
                _, error = attempt(c, "export", name, c.scratch / "out", "--vm", "v0", timeout=30)
                took = time.monotonic() - began
                _, unverified = attempt(c, "verify", name.removesuffix("@base"), timeout=30)
                verifying = time.monotonic() - began - took
            finally:
                over.set()
        if error:
            return False, f"`export {name} --vm v0` had failed after {took:.0f} s: {error[-60:]}"
        if unverified:
            return False, f"`verify` had failed after {verifying:.0f} s: {unverified[-60:]}"
        return True, f"the export took {took:.1f} s, and `verify` {verifying:.1f} s"


conclude(scenario)
