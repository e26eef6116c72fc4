"""A flock `f`, with VMs `vm` and `other`, that is served at west and has barely begun to arrive when the link is cut."""

from __future__ import annotations

import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager

from cluster import Cluster, cluster, noise, uris
from nbd import Disk, NbdError

IMAGE_MIB = 48


@contextmanager
def arriving() -> Iterator[tuple[Cluster, Disk]]:
    with cluster("--nodes", 3, "--hosts", 2, "--rtt", "10ms", "--link", "4mbit") as site:
        small = noise(site.scratch / "small.raw", 1)
        site.load(
            "east",
            "f",
            {"vm": {"d": noise(site.scratch / "d.raw", IMAGE_MIB)}, "other": {"d": small}},
            "first",
        )
        site.run("launch", "east:f", "--disks-only")
        site.run("move", "east:f", "west", "--disks-only", "--detach")
        disk = connect(site)
        disk.read(0, 4096)
        site.dev("link", "cut")
        if not site.run("show", "west:f")["depends_on_source"]:
            raise RuntimeError("the flock had arrived already")
        yield site, disk


def connect(site: Cluster) -> Disk:
    for _ in range(200):
        try:
            return Disk(uris(site.run("show", "west:f"))["vm", "d"], 30)
        except (RuntimeError, NbdError, OSError, KeyError, TypeError):
            time.sleep(0.2)
    raise RuntimeError("the disk was never served at the destination")


def outcome(site: Cluster, limit: float, *words: str) -> tuple[str, str]:
    """`done`, `refused` or `hung`, and that in words."""
    began, name = time.time(), " ".join(words)
    try:
        site.run(*words, timeout=limit)
    except subprocess.TimeoutExpired:
        return "hung", f"`{name}` had not returned after {limit} s"
    except RuntimeError as error:
        return "refused", str(error)
    return "done", f"`{name}` took {time.time() - began:.0f} s"
