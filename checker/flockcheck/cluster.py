"""Two sites of the checker's own, and what can be done to their nodes."""

import asyncio
import contextlib
import shutil
import signal
from abc import ABC, abstractmethod
from collections.abc import AsyncIterator, Iterator
from dataclasses import dataclass
from pathlib import Path

from .client import Client
from .history import Crash, Fault, now


@dataclass(eq=False)
class Node:
    name: str
    site: str
    roles: list[str]
    # A folder, or the image of a disk.
    data: Path
    log: Path
    # Once it has been removed from its site.
    gone: bool = False
    # Where it serves its own counters, if the checker can reach that.
    metrics: str = ""


async def shell(script: str, *args: str | Path) -> None:
    process = await asyncio.create_subprocess_exec("sh", "-ec", script, "sh", *args)
    if await process.wait():
        raise OSError(f"`{script}` failed on {args}")


class Cluster(ABC):
    def __init__(self, client: Client) -> None:
        self.client = client
        self.folder = client.world.config.parent
        self.history = client.world.history
        self.members: list[Node] = []

    @abstractmethod
    async def up(self) -> None: ...

    @abstractmethod
    async def down(self) -> None: ...

    @abstractmethod
    async def join(self, site: str) -> Node:
        """Adds a node with the storage and catalog roles, and starts it."""

    @abstractmethod
    async def kill(self, nodes: list[Node]) -> None:
        """Stops them at one instant, as harshly as this kind of cluster can."""

    @abstractmethod
    async def start(self, node: Node, first: str = "") -> None:
        """Starts a killed node, after running the script `first` in its data folder."""

    @abstractmethod
    def signal(self, node: Node, number: signal.Signals) -> None: ...

    @abstractmethod
    async def wipe(self, node: Node) -> None: ...

    @abstractmethod
    async def cut_link(self, deaf: str = "") -> None:
        """Cuts the direction that leads to the site `deaf`, or else both."""

    @abstractmethod
    async def heal_link(self) -> None: ...

    @abstractmethod
    async def link_bytes(self) -> int: ...

    def nodes(self, site: str = "", role: str = "") -> list[Node]:
        present = (node for node in self.members if not node.gone)
        return [n for n in present if site in ("", n.site) and role in ("", *n.roles)]

    @contextlib.asynccontextmanager
    async def fault(self, kind: str, site: str) -> AsyncIterator[Fault]:
        fault = Fault(kind, site, "", now(), float("inf"))
        self.history.add(fault)
        yield fault
        fault.end = now()

    @contextlib.asynccontextmanager
    async def killed(self, nodes: list[Node], first: str = "") -> AsyncIterator[None]:
        await self.kill(nodes)
        yield
        await asyncio.gather(*(self.start(node, first) for node in nodes))

    @contextlib.contextmanager
    def paused(self, node: Node) -> Iterator[None]:
        self.signal(node, signal.SIGSTOP)
        try:
            yield
        finally:
            self.signal(node, signal.SIGCONT)

    def note_crashes(self) -> None:
        for node in self.members:
            lines = node.log.read_text(errors="replace").splitlines()
            for number, line in enumerate(lines):
                # A node that has been removed exits by itself.
                if "panicked at" in line or ("NODE EXITED" in line and not node.gone):
                    self.history.add(Crash(node.name, " ".join(lines[number - 1 : number + 2])))
                    break


def delete(path: Path) -> None:
    if path.is_dir():
        shutil.rmtree(path)
    else:
        path.unlink(missing_ok=True)
