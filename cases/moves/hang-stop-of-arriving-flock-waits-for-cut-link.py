"""With the link cut, `stop` of an arriving flock returns after about 10 s and `launch` then works,
however many writes to parts of missing blocks its guests have made."""

import os
import subprocess
import time

from cluster import cluster, noise
from nbd import Disk, NbdError
from verdict import (
    CONTROL,
    report,
)

# The control writes whole blocks at the same places.
LENGTH = 4096 if CONTROL else 512
WRITES, STRIDE, IMAGE_MIB = 6000, 16 << 10, 104
STOP_S, LAUNCH_S = 60, 30


def connect(site) -> Disk:
    for _ in range(150):
        try:
            return Disk(site.disks("west:f")[0], 30)
        except (RuntimeError, NbdError, OSError, IndexError, TypeError):
            time.sleep(0.2)
    raise RuntimeError("the disk was never served at the destination")


def seconds(site, limit: float, *words: str) -> float | None:
    began = time.time()
    try:
        site.run(*words, timeout=limit)
    except subprocess.TimeoutExpired:
        return None
    return time.time() - began


def main() -> tuple[int, str]:
    with cluster("--nodes", 3, "--hosts", 2, "--rtt", "10ms", "--link", "8mbit") as site:
        site.load("east", "f", {"vm": {"d": noise(site.scratch / "d.raw", IMAGE_MIB)}}, "first")
        site.run("launch", "east:f", "--disks-only")
        site.run("move", "east:f", "west", "--disks-only", "--detach")
        disk = connect(site)
        disk.read(0, 4096)
        site.dev("link", "cut")
        data = os.urandom(LENGTH)
        for _ in range(2):
            for n in range(WRITES):
                disk.write((8 << 20) + n * STRIDE, data)
            disk.flush()
            disk.close()
            if not site.run("show", "west:f")["depends_on_source"]:
                return 2, "the flock had arrived already"
            stop = seconds(site, STOP_S, "stop", "west:f")
            launch = seconds(site, LAUNCH_S, "launch", "west:f", "--disks-only")
            if stop is None or launch is None:
                healthy = site.run("status", "west")["state"]
                site.dev("link", "heal")
                site.dev("link", "set", "--link", "1gbit")
                healed = seconds(site, 40, "launch", "west:f", "--disks-only")

                def tell(took, limit):
                    return (
                        f"took {took:.0f} s"
                        if took is not None
                        else f"had not returned after {limit} s"
                    )

                return 1, (
                    f"after {WRITES} sector writes with the link cut, stop {tell(stop, STOP_S)} and launch "
                    f"{tell(launch, LAUNCH_S)} (site {healthy}); with the link healed, launch {tell(healed, 40)}"
                )
            disk = connect(site)
        return 0, f"stop took {stop:.0f} s and launch {launch:.0f} s"


report(main)
