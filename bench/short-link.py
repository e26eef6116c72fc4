#!/usr/bin/env python3
"""The ages of protected copies on a link that is too slow for them all.

short-link.py FLOCKSHIFT [--equal] [--hog]

Two high, six normal and two low flocks write 1.3 times what a 100 Mbit/s link carries, and are copied
every 10 s. --equal leaves out the priorities. With --hog the others write half of what the link
carries, and one more high flock writes one and a half times as much.
"""

import os
import struct
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "cases" / "lib"))
sys.dont_write_bytecode = True
from cluster import Cluster, cluster  # noqa: E402
from nbd import Disk  # noqa: E402

SECONDS = 90
WARM_UP_SECONDS = 30
BLOCK = 4096
STAMP = struct.Struct("d")


def write(uri: str, kib_per_s: int, stop: threading.Event) -> None:
    """Appends new data four times a second, and keeps the time in the first block."""
    disk, began, turn = Disk(uri), time.monotonic(), 0
    while not stop.wait(max(0.0, began + turn / 4 - time.monotonic())):
        size = kib_per_s * 256
        disk.write(BLOCK + turn * size, os.urandom(size))
        disk.write(0, STAMP.pack(time.time()).ljust(BLOCK, b"\0"))
        disk.flush()
        turn += 1
    disk.close()


def lost_seconds(c: Cluster, flock: str, cut: float) -> float:
    """As read from the standby's disk."""
    c.run("launch", f"west:{flock}@{newest(c, flock)}", "--as", f"{flock}-seen", "--disks-only")
    (stamp,) = STAMP.unpack(Disk(c.disks(f"west:{flock}-seen")[0]).read(0, BLOCK)[: STAMP.size])
    return float(min(cut - stamp, SECONDS))


def newest(c: Cluster, flock: str) -> str:
    return str(c.run("show", f"west:{flock}")["protection"]["snapshot"])


def main(c: Cluster) -> None:
    groups = {"high": (2, 3072), "normal": (6, 1280), "low": (2, 1024)}
    if "--hog" in sys.argv:
        groups = {"high": (2, 1024), "normal": (6, 512), "low": (2, 512), "hog": (1, 18432)}
    flocks = {f"{group}{n}": group for group, (count, _) in groups.items() for n in range(count)}
    image = c.scratch / "disk.raw"
    image.write_bytes(bytes(BLOCK) + os.urandom(BLOCK))
    os.truncate(image, 4 << 30)
    for flock, group in flocks.items():
        c.load("east", flock, {"a": {"d": image}}, "base")
        c.run("launch", f"east:{flock}", "--disks-only")
        flags = [] if "--equal" in sys.argv else ["--priority", group.replace("hog", "high")]
        c.run("protect", f"east:{flock}", "west", "--every", "10s", *flags)
    stop, worst, named = threading.Event(), dict.fromkeys(groups, 0.0), set()
    with ThreadPoolExecutor(len(flocks)) as pool:
        writers = [
            pool.submit(write, c.disks(f"east:{flock}")[0], groups[group][1], stop)
            for flock, group in flocks.items()
        ]
        try:
            end = time.monotonic() + SECONDS
            time.sleep(WARM_UP_SECONDS)
            while time.monotonic() < end:
                for it in c.run("ls", "west")["flocks"]:
                    group = flocks[it["name"]]
                    worst[group] = max(worst[group], it["copy_age_s"])
                time.sleep(1)
            for site in "east", "west":
                named |= {f"{it} at {site}" for it in c.run("status", site)["outrunning_flocks"]}
            cut = time.time()
            c.dev("link", "cut")
        finally:
            stop.set()
        for writer in writers:
            writer.result()
    for group in groups:
        lost = max(lost_seconds(c, flock, cut) for flock in flocks if flocks[flock] == group)
        print(f"{group}: oldest copy {worst[group]:.0f} s, most work lost at the end {lost:.0f} s")
    print("named as outrunning:", ", ".join(sorted(named)) or "none")


os.environ["FLOCKSHIFT_BIN"] = os.path.realpath(sys.argv[1])
with cluster("--link", "100mbit", "--nodes", 3) as running:
    main(running)
