"""A cluster of processes on this machine, from `dev up`. A kill drops no unsynced write."""

import asyncio
import contextlib
import os
import re
import signal
import subprocess
from collections.abc import AsyncIterator
from pathlib import Path

from .client import Client
from .cluster import Cluster, Node, delete, shell
from .history import Crash, Json

_RTT = ("--rtt", "20ms")
_LAB = (*_RTT, "--link", "100mbit", "--cache", "32MiB")


def _alive(pid: int) -> bool:
    """The main thread is a zombie before the others have let go of the files."""
    try:
        state = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]
        return state != "Z" or len(os.listdir(f"/proc/{pid}/task")) > 1
    except (FileNotFoundError, ProcessLookupError):
        return False


class Processes(Cluster):
    def __init__(self, client: Client, nodes: int, link_nodes: int) -> None:
        super().__init__(client)
        self._size: tuple[str, ...] = ("--nodes", str(nodes), "--link-nodes", str(link_nodes))
        self._pids: dict[str, int] = {}
        # The nodes that joined later, which `dev` does not know.
        self._joined: dict[Node, subprocess.Popen[bytes] | None] = {}

    async def up(self) -> None:
        call = await self.client.once("dev", "up", "--dir", str(self.folder), *_LAB, *self._size)
        if not call.ok:
            raise OSError(f"dev up failed: {call.reply}")
        for node in (await self._dev("status"))["nodes"]:
            data, log = Path(node["data_dir"]), Path(node["log"])
            member = Node(node["name"], node["site"], node["roles"], data, log)
            member.metrics = node["metrics"]
            self.members.append(member)
            self._pids[node["name"]] = node["pid"]

    async def down(self) -> None:
        for process in filter(None, self._joined.values()):
            process.kill()
            process.wait()
        await self.client.once("dev", "down", "--dir", str(self.folder))

    async def join(self, site: str) -> Node:
        number = len(self.members)
        name, roles = f"{site}-new-{number}", ["storage", "catalog"]
        home = self.folder / name
        home.mkdir()
        node = Node(name, site, roles, home / "data", home / "log")
        node.log.touch()
        node.gone = True
        self.members.append(node)
        # A loopback address of its own, so that nothing takes its port while it is down.
        salt = self.client.world.salt
        address = f"127.{1 + salt // 256 % 250}.{salt % 256}.{number % 256}:{7400 + number // 256}"
        token = (await self.client.succeed("node", "token", site))["token"]
        await self.client.succeed(
            *("node", "join", "--token", token, "--name", name, "--address", address),
            *("--roles", ",".join(roles), "--rack", name),
            *("--dir", str(home / "node"), "--data", str(node.data)),
        )
        self._joined[node] = None
        await self.start(node)
        node.gone = False
        return node

    async def kill(self, nodes: list[Node]) -> None:
        for node in nodes:
            self.signal(node, signal.SIGKILL)
        while any(_alive(self._pids[node.name]) for node in nodes):
            await asyncio.sleep(0.01)
        for process in filter(None, map(self._joined.get, nodes)):
            process.wait()

    async def start(self, node: Node, first: str = "") -> None:
        if first:
            await shell(f'cd "$1"; {first}', node.data)
        if node in self._joined:
            run = (self.client.world.binary, "node", "run", "--dir", node.data.parent / "node")
            with node.log.open("ab") as log:
                self._joined[node] = process = subprocess.Popen(run, stdout=log, stderr=log)
            self._pids[node.name] = process.pid
        else:
            await self._start_member(node)
            nodes = (await self._dev("status"))["nodes"]
            self._pids[node.name] = next(n["pid"] for n in nodes if n["name"] == node.name)

    async def _start_member(self, node: Node) -> None:
        await self._dev("start", node.name)

    def signal(self, node: Node, number: signal.Signals) -> None:
        if _alive(self._pids[node.name]):
            os.kill(self._pids[node.name], number)
        elif not node.gone:
            self.history.add(Crash(node.name, "it exited by itself"))

    async def wipe(self, node: Node) -> None:
        delete(node.data)
        node.data.mkdir()

    @contextlib.asynccontextmanager
    async def shrunk(self, site: str, room: int) -> AsyncIterator[None]:
        """Leaves each storage node that many bytes more than the fullest stores now."""
        usage = await self.listed(site)
        await self._set_capacity(site, max(node["stored_bytes"] for node in usage) + room)
        yield
        await self._set_capacity(site, None)

    async def _set_capacity(self, site: str, capacity: int | None) -> None:
        for node in self.nodes(site, "storage"):
            path = node.data.with_name("node") / "node.toml"
            setting = f"capacity_bytes = {capacity}\n" if capacity else ""
            path.write_text(setting + re.sub(r"(?m)^capacity_bytes = .*\n", "", path.read_text()))
        await self.restart_storage(site)

    async def restart_storage(self, site: str) -> None:
        async with self.fault("restart storage", site):
            async with self.killed(self.nodes(site, "storage")):
                pass
            # The load may fill the site at once, and a full site is never `healthy`.
            while not all(n["up"] for n in await self.listed(site) if "storage" in n["roles"]):
                await asyncio.sleep(0.2)

    async def listed(self, site: str) -> list[Json]:
        return list((await self.client.succeed("node", "ls", site))["nodes"])

    async def cut_link(self, deaf: str = "") -> None:
        await self._dev("link", "cut", *(["--to", deaf] if deaf else []))

    async def heal_link(self) -> None:
        await self._dev("link", "heal")

    async def widen_link(self) -> None:
        await self._dev("link", "set", *_RTT, "--link", "10gbit")

    async def link_bytes(self) -> int:
        return int((await self._dev("status"))["link"]["bytes"])

    async def _dev(self, *args: str) -> Json:
        return await self.client.succeed("dev", *args, "--dir", str(self.folder))
