# Expected to fail: see the README's known issues.
"""`salvage` ends while the guests run on.

The guest of an arriving disk of 64 GiB has written single blocks all over it, and goes on writing
100 MiB a second to a log. In the control it is idle during the salvage."""

import os
import threading
import time

from cluster import cluster
from salvaged import BLOCK, MIB, connect
from two_sites import attempt
from verdict import CONTROL, conclude, need

SIZE, STRIDE, MIB_PER_S, PATIENCE_S = 64 << 30, 8 * MIB, 100, 45


def write_log(disk, stop, written):
    began = time.monotonic()
    while not stop.wait(max(0, began + len(written) / MIB_PER_S - time.monotonic())):
        disk.write(len(written) % 64 * MIB, os.urandom(16).ljust(MIB, b"."))
        written.append(True)


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "10ms") as c:
        with open(image := c.scratch / "base.raw", "wb") as file:
            file.truncate(SIZE)
            for at in range(0, SIZE, STRIDE):
                os.pwrite(file.fileno(), os.urandom(512), at)
        c.load("east", "shop", {"a": {"d": image}}, "base")
        c.run("link", "cap", "east", "west", "200kbit")
        c.run("move", "east:shop", "west", "--disks-only")
        with connect(c, "west:shop") as disk:
            disk.read(0, BLOCK)
            c.dev("link", "cut")
            for at in range(MIB, SIZE, STRIDE):
                disk.write(at, os.urandom(16).ljust(BLOCK, b"."))
            stop, written = threading.Event(), []
            guest = threading.Thread(target=write_log, args=(disk, stop, written))
            guest.start()
            try:
                need(lambda: len(written) > 100, 60, "the guest's writes")
                if CONTROL:
                    stop.set()
                began, before = time.monotonic(), len(written)
                done, error = attempt(c, "salvage", "west:shop", "--force", timeout=PATIENCE_S)
                need(lambda: done or "timed out" in error, 0, f"a salvage, not: {error}")
                took = time.monotonic() - began
            finally:
                stop.set()
                guest.join()
        rate = (len(written) - before) / took
        saw = "ended" if done else "had not ended"
        return bool(done), f"beside {rate:.0f} MiB/s of writes, `salvage` {saw} after {took:.1f} s"


conclude(check)
