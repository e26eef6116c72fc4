"""A running disk of the project acme, whose quota is small beside its site."""

import subprocess
from collections.abc import Iterator
from contextlib import contextmanager

from cluster import Cluster, cluster, noise
from verdict import until

ACME = "--project", "acme"
DISK_MIB, CAPACITY_MIB = 16, 512


@contextmanager
def running_disk() -> Iterator[tuple[Cluster, str]]:
    with cluster("--nodes", 1, "--hosts", 1, "--capacity", f"{CAPACITY_MIB}MiB") as c:
        c.run("project", "set", "east", "acme", "--disk", "40MiB")
        file = c.flock_file("east", "shop", {"a": {"d": noise(c.scratch / "d.raw", DISK_MIB)}})
        c.run("import", file, "east", *ACME)
        launched = c.run("launch", "east:shop", "--disks-only", *ACME)
        yield c, launched["vms"][0]["disks"][0]["nbd_uri"]


def write(uri: str, byte: int, size: str = f"{DISK_MIB}M") -> subprocess.Popen[bytes]:
    command = ["qemu-io", "-f", "raw", "-c", f"write -P {byte} 0 {size}", uri]
    return subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def ends(process: subprocess.Popen[bytes], seconds: float) -> bool:
    return bool(until(lambda: process.poll() == 0, seconds))
