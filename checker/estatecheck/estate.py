"""The flocks of a run, their settings, and the ways to read one."""

import asyncio
import itertools
import random
import shutil
import time
from collections.abc import Coroutine
from dataclasses import dataclass, field
from datetime import datetime
from typing import Any

from flockcheck.client import Client, World
from flockcheck.content import BLOCK, GARBAGE
from flockcheck.history import SITES, Json
from flockcheck.nbd import Connection

from .events import Listing, Look, Outcome, Record

RESTART_AFTER_SECONDS = 8
LOCK_SECONDS = 40
SNAPSHOT_QUOTA = 24
# Each project's home and number of flocks. Waves need over 50 schedules at a site.
PROJECTS = {
    "plain": ("east", 28),
    "drill": ("east", 8),
    "locked": ("east", 6),
    "tight": ("east", 6),
    "manual": ("east", 6),
    "western": ("west", 10),
}
_NOISE = random.Random(0).randbytes(1 << 20)
_NOISE_PER_BLOCK = 500
_FILLER = b"x" * (BLOCK - 12 - _NOISE_PER_BLOCK)


@dataclass(frozen=True)
class Shape:
    disks: tuple[tuple[str, str], ...]
    cells_per_disk: int
    cell_bytes: int

    def encode(self, number: int) -> bytes:
        if not number:
            return bytes(self.cell_bytes)
        parts = []
        for block in range(self.cell_bytes // BLOCK):
            at = (number * 7919 + block * 613) % (len(_NOISE) - _NOISE_PER_BLOCK)
            noise = _NOISE[at : at + _NOISE_PER_BLOCK]
            parts += [number.to_bytes(8), block.to_bytes(4), noise, _FILLER]
        return b"".join(parts)

    def decode(self, data: bytes) -> list[int]:
        numbers = []
        for at in range(0, len(data), self.cell_bytes):
            number = int.from_bytes(data[at : at + 8])
            is_whole = data[at : at + self.cell_bytes] == self.encode(number)
            numbers.append(number if is_whole else GARBAGE)
        return numbers

    async def read(self, connections: list[Connection]) -> list[int]:
        cells: list[int] = []
        size = self.cells_per_disk * self.cell_bytes
        step = min(size, 4 << 20)
        for connection, at in itertools.product(connections, range(0, size, step)):
            cells += self.decode(await connection.read(at, step))
        return cells

    def uris(self, vms: list[Json]) -> list[str | None]:
        found = {(vm["name"], it["name"]): it["nbd_uri"] for vm in vms for it in vm["disks"]}
        return [found.get(disk) for disk in self.disks]


SMALL = Shape((("a", "root"), ("a", "data"), ("b", "root"), ("c", "root")), 16, 2 * BLOCK)
STREAM = Shape((("a", "root"),), 80, 1 << 20)


def other(site: str) -> str:
    return SITES[site == SITES[0]]


def seconds(date: str) -> float:
    return datetime.fromisoformat(date).timestamp()


@dataclass(eq=False)
class Flock:
    project: str
    name: str
    shape: Shape
    # Where its guests may connect anew. Those that are connected write on.
    open_at: set[str] = field(default_factory=lambda: set(SITES))
    # From a failover until the old home has heard of it, two writers are allowed.
    is_split: bool = False
    # The site and the disks of its latest session, each with a connection that is never used.
    site: str = ""
    spares: list[tuple[str, Connection]] = field(default_factory=list)
    opened: float = 0

    def at(self, site: str, snapshot: str = "") -> tuple[str, ...]:
        return f"{site}:{self.name}{'@' if snapshot else ''}{snapshot}", "--project", self.project


class Estate:
    def __init__(self, world: World) -> None:
        self.world, self.record = world, Record()
        self.flocks: list[Flock] = []
        self.clients: list[Client] = []
        # The flocks that `ls` last showed with guests, at each site.
        self.running: dict[str, set[str]] = {site: set() for site in SITES}
        self.numbers = itertools.count(1)
        self.background: set[asyncio.Task[Any]] = set()
        self.old_clones: list[tuple[Flock, str]] = []
        self.collected = 0
        self.calm_since = 0.0
        self.is_over = False
        # Whoever holds it may cut and heal the link.
        self.link = asyncio.Lock()
        # The same for a site's nodes.
        self.nodes = {site: asyncio.Lock() for site in SITES}

    def client(self, name: str) -> Client:
        self.clients.append(Client(self.world, name))
        return self.clients[-1]

    def spawn(self, work: Coroutine[Any, Any, None]) -> None:
        self.background.add(asyncio.create_task(work))

    def of(self, project: str) -> list[Flock]:
        return [flock for flock in self.flocks if flock.project == project]

    def expect(self, promises: str, held: object, what: object) -> None:
        self.record.add(Outcome(promises, bool(held), str(what)[: 100 if held else 1500]))

    async def load(self, client: Client, flock: Flock, site: str) -> None:
        folder, shape = self.world.folder / f"in-{flock.name}", flock.shape
        folder.mkdir()
        with (folder / "blank.raw").open("wb") as image:
            image.truncate(shape.cells_per_disk * shape.cell_bytes)
        text = f'name = "{flock.name}"\n'
        for vm, disks in itertools.groupby(shape.disks, lambda disk: disk[0]):
            listed = ", ".join(f'{{ name = "{name}", image = "blank.raw" }}' for _, name in disks)
            text += f'[[vm]]\nname = "{vm}"\nmemory = "16MiB"\ndisks = [{listed}]\n'
        (folder / "flock.toml").write_text(text)
        file = str(folder / "flock.toml")
        await client.succeed("import", file, site, "--project", flock.project)
        shutil.rmtree(folder)
        await client.succeed("launch", *flock.at(site), "--disks-only")

    async def show(self, client: Client, flock: Flock, site: str) -> Json | None:
        begin = time.time()
        call = await client.once("show", *flock.at(site))
        if not call.ok:
            return None
        dates = {it["name"]: seconds(it["created"]) for it in call.reply["snapshots"]}
        protection = call.reply.get("protection") or {}
        copy, age = protection.get("snapshot"), protection.get("age_s")
        since = None if age is None else begin - age
        self.record.add(Listing(flock.name, site, dates, copy, since, begin, time.time()))
        return call.reply

    async def export(self, client: Client, flock: Flock, site: str, snapshot: str) -> bool:
        folder = self.world.folder / self.world.name("out")
        call = await client.once("export", *flock.at(site, snapshot), str(folder))
        if call.ok:
            images = ((folder / vm / f"{disk}.raw").read_bytes() for vm, disk in flock.shape.disks)
            cells = [number for image in images for number in flock.shape.decode(image)]
            self.record.add(Look(flock.name, site, snapshot, "export", cells))
        shutil.rmtree(folder, ignore_errors=True)
        return call.ok

    async def read_back(self, client: Client, flock: Flock, site: str, snapshot: str) -> bool:
        """Exports a snapshot, however long that takes, unless it is no longer listed."""
        while not await self.export(client, flock, site, snapshot):
            shown = await self.show(client, flock, site)
            if shown and snapshot not in names(shown):
                return False
            await asyncio.sleep(1)
        return True

    async def shown(self, client: Client, flock: Flock, site: str) -> Json:
        while not (reply := await self.show(client, flock, site)):
            await asyncio.sleep(1)
        return reply


def names(shown: Json, prefix: str = "") -> list[str]:
    """A flock's whole snapshots, oldest first."""
    return [it["name"] for it in shown["snapshots"] if it["name"].startswith(prefix)]
