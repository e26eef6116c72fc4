"""A local cluster, and the faults injected into it: one node per site at a time, and the link."""

import asyncio
import contextlib
import os
import shutil
import signal
from collections.abc import AsyncIterator, Iterator
from pathlib import Path

from .client import Client
from .history import Crash, Fault, Json, now

NODE_FAULTS = ("kill", "pause", "wipe", "roll back", "kill host", "pause host", "restart site")
LINK_FAULTS = ("cut both ways", "cut one way")


def _alive(pid: int | None) -> bool:
    """The main thread is a zombie before the others have let go of the files."""
    try:
        state = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]
        return state != "Z" or len(os.listdir(f"/proc/{pid}/task")) > 1
    except (FileNotFoundError, ProcessLookupError):
        return False


class Lab:
    def __init__(self, client: Client) -> None:
        self.client = client
        self.folder = client.world.config.parent

    async def dev(self, *args: str) -> Json:
        return await self.client.succeed("dev", *args, "--dir", str(self.folder))

    async def link_bytes(self) -> int:
        return int((await self.dev("status"))["link"]["bytes"])

    async def nodes(self, site: str = "", role: str = "") -> list[Json]:
        nodes = (await self.dev("status"))["nodes"]
        return [n for n in nodes if site in ("", n["site"]) and role in ("", *n["roles"])]

    @contextlib.asynccontextmanager
    async def fault(self, kind: str, site: str, node: str = "") -> AsyncIterator[None]:
        fault = Fault(kind, site, node, now(), float("inf"))
        self.client.world.history.add(fault)
        yield
        fault.end = now()

    @contextlib.asynccontextmanager
    async def killed(self, nodes: list[Json]) -> AsyncIterator[None]:
        for node in nodes:
            self._signal(node, signal.SIGKILL)
        while any(_alive(node["pid"]) for node in nodes):
            await asyncio.sleep(0.01)
        yield
        await asyncio.gather(*(self.dev("start", node["name"]) for node in nodes))

    @contextlib.contextmanager
    def paused(self, node: Json) -> Iterator[None]:
        self._signal(node, signal.SIGSTOP)
        try:
            yield
        finally:
            self._signal(node, signal.SIGCONT)

    async def note_crashes(self) -> None:
        for node in await self.nodes():
            lines = Path(node["log"]).read_text(errors="replace").splitlines()
            for number, line in enumerate(lines):
                if "panicked at" in line:
                    evidence = " ".join(lines[number : number + 2])
                    self.client.world.history.add(Crash(node["name"], evidence))
                    break

    def _signal(self, node: Json, number: signal.Signals) -> None:
        if _alive(node["pid"]):
            os.kill(node["pid"], number)
        else:
            self.client.world.history.add(Crash(node["name"], "it exited by itself"))


async def _rest(client: Client, least: float, most: float) -> None:
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(client.world.calm.wait(), client.random.uniform(least, most))


async def _await_transfer(client: Client) -> None:
    """Faults are worth most while a job is under way."""
    for _ in range(40):
        if not client.world.transfers:
            await _rest(client, 0.05, 0.05)


async def break_nodes(client: Client, site: str) -> None:
    """Deals every kind of fault before any comes again. The site heals between two."""
    lab, choices = Lab(client), client.random
    old_copy = client.world.folder / f"{site}-old-data"
    while True:
        await _rest(client, 1, 2)
        copied = choices.choice(await lab.nodes(site, "storage"))
        shutil.rmtree(old_copy, ignore_errors=True)
        with lab.paused(copied):
            await asyncio.sleep(0.1)
            copy = ("cp", "-a", "--sparse=always", copied["data_dir"], old_copy)
            if await (await asyncio.create_subprocess_exec(*copy)).wait():
                raise OSError(f"could not copy {copied['data_dir']}")
        for kind in choices.sample(NODE_FAULTS, len(NODE_FAULTS)):
            await _rest(client, 0.5, 2)
            await _await_transfer(client)
            if client.world.calm.is_set():
                return
            nodes = await lab.nodes(site)
            role = "host" if kind.endswith("host") else "storage"
            node = choices.choice([node for node in nodes if role in node["roles"]])
            if kind == "roll back":
                node = next(node for node in nodes if node["name"] == copied["name"])
            whole = kind == "restart site"
            wipe = kind == "wipe" or (kind == "kill host" and choices.random() < 0.5)
            async with lab.fault(kind, site, "" if whole else node["name"]):
                if kind.startswith("pause"):
                    with lab.paused(node):
                        await _rest(client, 1, 7)
                else:
                    async with lab.killed(nodes if whole else [node]):
                        if wipe or kind == "roll back":
                            shutil.rmtree(node["data_dir"])
                        if wipe:
                            os.mkdir(node["data_dir"])
                        if kind == "roll back":
                            old_copy.rename(node["data_dir"])
                        await _rest(client, 0, 3)
                await client.healthy(site)


async def break_link(client: Client) -> None:
    lab = Lab(client)
    while True:
        for deaf in client.random.sample(("", "", "east", "west"), 4):
            await _rest(client, 6, 14)
            await _await_transfer(client)
            if client.world.calm.is_set():
                return
            async with lab.fault(LINK_FAULTS[bool(deaf)], deaf):
                await lab.dev("link", "cut", *(["--to", deaf] if deaf else []))
                await _rest(client, 1, client.random.choice((3, 3, 15)))
                await lab.dev("link", "heal")
