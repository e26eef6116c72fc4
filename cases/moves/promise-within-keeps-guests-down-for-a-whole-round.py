"""`move --within T` under a writer that outruns the link keeps the guests down only for the hand-over, and streams the rest in behind.

--control makes a plain move under the same writer, after the same wait."""

import os
import time

from cluster import cluster
from nbd import Disk
from two_sites import make, uri
from verdict import CONTROL, conclude


def scenario():
    import threading

    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "20ms", "--link", "20mbit") as c:
        make(c, mib=20)
        c.run("disk", "resize", "east:shop", "a", "d", "512MiB")
        c.run("launch", "east:shop", "--disks-only")
        disk, last = Disk(uri(c, "east:shop")), [time.time()]

        def write():  # 3.5 MB/s, on a link of 2.5
            began = time.time()
            try:
                for count in range(1900):
                    disk.write((20 << 20) + (count << 18), os.urandom(1 << 18))
                    last[0] = time.time()
                    time.sleep(max(0, began + count / 13.5 - time.time()))
            except Exception:
                pass

        threading.Thread(target=write, daemon=True).start()
        time.sleep(20 if CONTROL else 0)
        began = time.time()
        job = c.run(
            "move", "east:shop", "west", "--force", *([] if CONTROL else ["--within", "80s"])
        )
        down = time.time() - last[0]
        return (
            down < 6,
            f"the writer was stopped {last[0] - began:.0f} s after the request, and had no disk for {down:.1f} s (downtime_s {job['downtime_s']:.1f})",
        )


conclude(scenario)
