"""Helpers for scripts that move --disks-only flocks between the two sites of a local cluster."""

from __future__ import annotations

import os

from cluster import Cluster, noise, uris
from nbd import Disk
from verdict import need, wait_for


def make(c: Cluster, flock="shop", mib=4, vms=("a",), site="east", snapshot="base"):
    images = {vm: {"d": noise(c.scratch / f"{flock}-{vm}.raw", mib)} for vm in vms}
    c.load(site, flock, images, snapshot)
    return images


def launch_on_two_hosts(c: Cluster, flock="shop") -> dict[str, str]:
    """Serves at east the nearly empty disks of VMs `a` and `b`. Returns the host of each.

    No host has the memory for both. Placement would otherwise go by the hosts' measured speeds."""
    images = {vm: {"d": c.scratch / f"{vm}.raw"} for vm in "ab"}
    for disks in images.values():
        disks["d"].write_bytes(os.urandom(4096).ljust(16 << 20, b"\0"))
    mib = (os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") * 2 // 3) >> 20
    file = c.flock_file("east", flock, images)
    file.write_text(file.read_text().replace("[[vm]]", f'[[vm]]\nmemory = "{mib}MiB"'))
    c.run("import", file, "east", "--snapshot", "base")
    launched = c.run("launch", f"east:{flock}", "--disks-only")
    hosts = {it["name"]: it["host"] for it in launched["vms"]}
    need(lambda: hosts["a"] != hosts["b"], 0, "the VMs on different hosts")
    return hosts


def clone_while_copying(c: Cluster, count: int) -> tuple[str, list]:
    """Starts a copy of east:shop@base, and launches clones at west as soon as it is offered."""
    job = c.run("copy", "east:shop@base", "west", "--detach")["job"]
    wait_for("the offer", lambda: c.run("job", "show", job)["offered"])
    clones = [
        c.run("launch", "west:shop@base", "--as", f"c{n}", "--disks-only") for n in range(count)
    ]
    return job, clones


def attempt(c: Cluster, *words, timeout=120):
    """The reply and None, or None and the error."""
    try:
        return c.run(*words, timeout=timeout), None
    except Exception as error:
        return None, str(error)


def uri(c: Cluster, flock: str, vm="a") -> str:
    return uris(c.run("show", flock))[(vm, "d")]


def put(c: Cluster, flock: str, data: bytes, offset=0, vm="a") -> None:
    disk = Disk(uri(c, flock, vm))
    for at in range(0, len(data), 1 << 20):
        disk.write(offset + at, data[at : at + (1 << 20)])
    disk.flush()
    disk.close()


def get(c: Cluster, flock: str, length=4096, offset=0, vm="a") -> bytes:
    disk = Disk(uri(c, flock, vm))
    try:
        return disk.read(offset, length)
    finally:
        disk.close()


def block(text: str) -> bytes:
    return text.encode().ljust(4096, b".")


def snapshots(c: Cluster, flock: str, kind="snapshots") -> list[str]:
    view, _ = attempt(c, "show", flock)
    return [s["name"] for s in view[kind]] if view else []


def exported(c: Cluster, name: str, vm="a") -> bytes:
    out = c.scratch / f"export-{os.urandom(4).hex()}"
    c.run("export", name, out)
    data = (out / vm / "d.raw").read_bytes()
    for file in out.glob("*/*.raw"):
        file.unlink()
    return data


def jobs(c: Cluster, site: str):
    return c.run("job", "ls", site)["jobs"]
