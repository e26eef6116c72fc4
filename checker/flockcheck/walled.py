"""A cluster of processes that a firewall can part, and whose disks can stall. It needs root.

The firewall and the mounts are in namespaces of the run's own, and end with it.
"""

import asyncio
import contextlib
import ctypes
import re
import subprocess
import tomllib
from collections.abc import AsyncIterator, Iterable
from pathlib import Path

from .cluster import Node, shell
from .processes import Processes

_NEW_MOUNT_AND_NETWORK_NAMESPACES = 0x4002_0000
# Each node runs under a group of its own, by which the firewall knows its packets.
_FIRST_GROUP = 42000
# The image is sparse.
_MOVE_TO_OWN_DISK = """
    truncate -s 4G "$1.img"
    mkfs.ext4 -q -m0 -E lazy_itable_init=1,lazy_journal_init=1 -d "$1" "$1.img"
    mount -o loop,noinit_itable "$1.img" "$1"
"""


def enter_namespaces() -> None:
    """Before this process has threads."""
    if ctypes.CDLL(None, use_errno=True).unshare(_NEW_MOUNT_AND_NETWORK_NAMESPACES):
        raise OSError(ctypes.get_errno(), "these faults need mount and network namespaces")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def _settings(node: Node) -> Path:
    return node.data.with_name("node") / "node.toml"


class Walled(Processes):
    async def up(self) -> None:
        await super().up()
        async with self.killed(self.nodes()):
            for node in self.nodes(role="storage"):
                await shell(_MOVE_TO_OWN_DISK, node.data)
                text, mount = _settings(node).read_text(), f'data_mount = "{node.data}"'
                _settings(node).write_text(re.sub(r"(?m)^data_mount = .*$", mount, text))

    async def down(self) -> None:
        await super().down()
        for node in self.members:
            if node.data.is_mount():
                await shell('umount --lazy "$1"; rm "$1.img"', node.data)

    async def _start_member(self, node: Node) -> None:
        start = (self.client.world.binary, "dev", "start", node.name, "--dir", self.folder)
        await asyncio.to_thread(
            subprocess.run, start, group=self._group(node), stdout=subprocess.DEVNULL, check=True
        )

    def _group(self, node: Node) -> int:
        return _FIRST_GROUP + self.members.index(node)

    @contextlib.asynccontextmanager
    async def barring(self, site: str, calls: Iterable[tuple[Node, Node]]) -> AsyncIterator[None]:
        """Silences each first node's connections to the second. Those that it accepts go on."""
        rules = ""
        for caller, callee in calls:
            port = tomllib.loads(_settings(callee).read_text())["address"].rpartition(":")[2]
            rules += f"meta skgid {self._group(caller)} th dport {port} drop;"
        chain = f"chain out {{ type filter hook output priority 0; {rules} }}"
        await shell('nft "$1"', f"table ip {site} {{ {chain}; }}")
        yield
        await shell('nft delete table ip "$1"', site)

    @contextlib.asynccontextmanager
    async def stalled(self, node: Node) -> AsyncIterator[None]:
        """No write to its disk returns. Nor can a node that is in such a write be killed."""
        try:
            subprocess.run(["fsfreeze", "--freeze", node.data], check=True)
            yield
        finally:
            subprocess.run(["fsfreeze", "--unfreeze", node.data], check=True)
