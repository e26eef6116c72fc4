"""Sites made by hand in a network namespace of the script's own, where any two nodes can be cut apart. Needs root."""

from __future__ import annotations

import os
import subprocess

import sites_by_hand
from cluster import uris
from nbd import Disk
from sites_by_hand import Sites
from verdict import (
    SetUpFailed,
    enter_namespace,
    until,
)

ALL = "catalog,link,storage,host"


class PartitionedSites(Sites):
    def group(self, name: str) -> int:
        """Each node runs under a group of its own, by which the firewall knows its packets."""
        return 42000 + list(self.nodes).index(name)

    def run(self, *words: object, **more):
        """A restore or a recovery reaches only what its node does."""
        own = os.getegid()
        if words[:2] in (("site", "restore"), ("site", "recover")):
            folder = self.home / words[words.index("--dir") + 1]
            os.setegid(self.group(folder.parent.name))
        try:
            return super().run(*words, **more)
        finally:
            os.setegid(own)

    def ip(self, name: str) -> str:
        return self.nodes[name]["address"].split(":")[0]

    def drop(self, rules: list[str], table: str = "cut") -> None:
        text = f"table ip {table} {{\n chain out {{\n type filter hook output priority 0\n"
        subprocess.run(
            ["nft", "-f", "-"],
            input=text + "".join(f"{r} drop\n" for r in rules) + "}\n}\n",
            text=True,
            check=True,
        )

    def cut(self, these: list[str], those: list[str], table: str = "cut") -> None:
        pairs = [pair for a in these for b in those for pair in ((a, b), (b, a))]
        self.drop([f"meta skgid {self.group(a)} ip daddr {self.ip(b)}" for a, b in pairs], table)

    def cut_link(self) -> None:
        self.cut(
            *(
                [name for name, node in self.nodes.items() if node["site"] == site]
                for site in ("east", "west")
            )
        )

    def heal(self, table: str = "cut") -> None:
        subprocess.run(["nft", "delete", "table", "ip", table], check=True)


def jobs_end(sites: Sites, site: str, seconds: float = 40) -> None:
    if not until(
        lambda: all(job["ended"] for job in sites.run("job", "ls", site)["jobs"]), seconds
    ):
        raise SetUpFailed(f"jobs are still open: {sites.attempt('job', 'ls', site)[1]}")


def connect(sites: Sites, flock: str, timeout: float = 20) -> Disk:
    """The disk of a flock that has only one."""
    return Disk(*uris(sites.run("show", flock)).values(), timeout=timeout)


def put(sites: Sites, flock: str, text: str, offset: int = 0) -> None:
    disk = connect(sites, flock)
    disk.write(offset, text.encode().ljust(4096, b"."))
    disk.flush()
    disk.close()


def get(sites: Sites, flock: str, offset: int = 0) -> str:
    disk = connect(sites, flock)
    data = disk.read(offset, 4096)
    disk.close()
    return text_of(data)


def text_of(data: bytes) -> str:
    return data[:4096].rstrip(b".")[:40].decode(errors="replace")


def main(trial, program=None) -> None:
    enter_namespace()
    sites_by_hand.main(trial, program, PartitionedSites)
