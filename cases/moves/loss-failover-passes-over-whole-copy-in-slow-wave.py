"""A failover takes a copy that has wholly arrived, though its wave still waits for large ones.

In the control the others are small. A run in which the copies do not share a wave says so, and waits for the small one."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import cluster
from nbd import Disk
from two_sites import block, exported, get, jobs, put, snapshots, uri
from verdict import CONTROL, conclude, need

OTHERS, EVERY_S = 47, 5
LARGE = "large1", "large2", "large3", "large4"
FLOCKS = "shop", *LARGE


def check():
    with cluster("--nodes", 4, "--hosts", 1, "--link-nodes", 1, "--rtt", "10ms") as c:

        def add(flock: str, *schedule: object) -> None:
            image = c.scratch / f"{flock}.raw"
            image.write_bytes(block(flock))
            os.truncate(image, 8 << 20)
            c.load("east", flock, {"a": {"d": image}}, "base")
            c.run("protect", f"east:{flock}", *schedule)

        def newest(flock: str) -> dict:
            return c.run("show", f"east:{flock}")["snapshots"][-1]

        def is_copied(flock: str) -> bool:
            return newest(flock)["name"] in snapshots(c, f"west:{flock}")

        def is_cut(flock: str) -> bool:
            return exported(c, f"east:{flock}@{newest(flock)['name']}").startswith(data[flock])

        data = {it: os.urandom(4096) for it in FLOCKS}
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda n: add(f"other{n}", "--every", "1h"), range(OTHERS)))
        for flock in FLOCKS:
            add(flock, "west", "--every", f"{EVERY_S}s", "--keep-last", 100)
            c.run("launch", f"east:{flock}", "--disks-only")
            put(c, f"east:{flock}", data[flock])
        need(lambda: all(is_cut(it) and is_copied(it) for it in FLOCKS), 180, "copies", 0.5)
        need(lambda: all(job["ended"] for job in jobs(c, "east")), 180, "their jobs' ends", 0.5)

        c.dev("link", "set", "--rtt", "10ms", "--link", "4mbit")
        data = {it: os.urandom(6 << 20 if it in LARGE and not CONTROL else 4096) for it in FLOCKS}
        disks = {it: Disk(uri(c, f"east:{it}")) for it in FLOCKS}
        # All are due at once when it wakes.
        (link,) = c.nodes("east", "link")
        os.kill(link["pid"], signal.SIGSTOP)
        try:
            time.sleep(EVERY_S)
            for flock in FLOCKS:
                disks[flock].write(0, data[flock])
        finally:
            os.kill(link["pid"], signal.SIGCONT)
        need(lambda: is_cut("shop"), 180, "the cut")
        company = sum(newest(it)["created"] == newest("shop")["created"] for it in LARGE)

        # A wave's small copies go first.
        enough = c.link_bytes() + (3 << 20)
        if company < 2:
            c.dev("link", "set", "--rtt", "10ms")
        need(
            lambda: (company >= 2 and c.link_bytes() > enough) or is_copied("shop"),
            180,
            "the link's work",
            0.3,
        )
        was_listed = is_copied("shop")
        c.run("site", "failover", "east", "west", "--force", "--even-if-up", "--match", "shop")
        has_write = get(c, "west:shop") == data["shop"]
        return has_write, f"has the write: {has_write}; beside {company}; listed: {was_listed}"


conclude(check)
