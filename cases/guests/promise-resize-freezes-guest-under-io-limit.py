"""Growing a disk does not freeze a guest whose writes to it are queued behind the project's I/O limit.

The guest prints a line five times a second, which needs no disk. The control grows its idle disk.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from cluster import cluster
from real_guests import console, kill_qemus, load, vm
from two_sites import attempt
from verdict import CONTROL, conclude, need

SCRIPT = """(while sleep 0.2; do echo TICK; done) &
while :; do dd if=/dev/zero of=/dev/vdb bs=64M count=4 oflag=direct; done"""
SILENCE_MAX_S = 15


def check() -> tuple[bool, str]:
    with cluster("--nodes", 3, "--hosts", 1, "--link-nodes", 1) as c:
        disk = '{ name = "data", size = "1GiB" }'
        load(c, "east", "f", vm(c.scratch, "a", memory="512MiB", script=SCRIPT, disks=disk))
        c.run("project", "set", "east", "default", "--disk-throughput", "1MiB")
        c.run("launch", "east:f")
        log = console(c, "east:f", "a")
        need(lambda: log().count("TICK") > 25, 120, "the guest's writes")
        with ThreadPoolExecutor() as pool:
            words = ("disk", "resize", "east:f", "a", "root" if CONTROL else "data", "2GiB")
            resize, began = pool.submit(attempt, c, *words), time.monotonic()
            heard, seen, silence = began, log(), 0.0
            while not resize.done() or time.monotonic() < began + 2 * SILENCE_MAX_S:
                if (text := log()) != seen:
                    heard, seen = time.monotonic(), text
                silence = max(silence, time.monotonic() - heard)
                time.sleep(0.1)
        kill_qemus(c)
        return silence < SILENCE_MAX_S, f"the guest's longest silence was {silence:.1f} s"


conclude(check)
