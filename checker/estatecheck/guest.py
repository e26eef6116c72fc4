"""A flock's guests, which follow it from host to host and from site to site."""

import asyncio
import contextlib
import time

from flockcheck import nbd
from flockcheck.client import Client
from flockcheck.nbd import Command, Connection

from .estate import STREAM, Estate, Flock
from .events import Ghost, Session, Write

# No state has this number, so it must never be read.
FORBIDDEN = 1 << 60
_PATIENCE_SECONDS = 4
_GHOST_SECONDS = 60
# More than a disk may have unfolded.
_WRITES_PER_BURST = 100


async def _dial(path: str) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
    return await asyncio.open_unix_connection(path, limit=1 << 22)


async def connect(uri: str) -> Connection:
    return await Connection.open(uri, _dial)


async def haunt(
    estate: Estate, flock: Flock, kind: str, uri: str, old: Connection | None = None
) -> None:
    """Writes where nothing may be written any more, on an old connection and on a new one."""

    async def attempt(connection: Connection | None) -> None:
        ghost = estate.record.add(Ghost(flock.name, kind, False))
        with contextlib.suppress(*nbd.FAILURES):
            async with asyncio.timeout(_GHOST_SECONDS):
                connection = connection or await connect(uri)
                data = flock.shape.encode(FORBIDDEN)
                await connection.request(Command.WRITE, 0, len(data), data)
                ghost.acked = True
        if connection:
            connection.hang_up()

    await asyncio.gather(attempt(None), *([attempt(old)] if old else []))


class Guest:
    """Writes the flock whenever it runs at one site."""

    def __init__(self, estate: Estate, flock: Flock, site: str, flushes_all: bool) -> None:
        self.estate, self.flock, self.site = estate, flock, site
        self.client: Client = estate.client(f"guest of {site}:{flock.name}")
        self.random = self.client.random
        # A power cut may take different writes from each disk, which would leave no one state.
        self._flush_odds = 1 if flushes_all and len(flock.shape.disks) > 1 else 0.01
        self._cell_in_doubt: int | None = None

    async def run(self) -> None:
        estate, flock = self.estate, self.flock
        while not estate.is_over:
            await asyncio.sleep(self.random.uniform(0.3, 1.5))
            if flock.name not in estate.running[self.site] or self.site not in flock.open_at:
                continue
            uris = [uri for uri in await self._uris() or () if uri]
            if len(uris) < len(flock.shape.disks):
                await asyncio.sleep(1)
                continue
            connections: list[Connection] = []
            with contextlib.suppress(*nbd.FAILURES):
                if session := await self._open(uris, connections):
                    await self._work(session, uris, connections)
            for connection in connections:
                connection.hang_up()

    async def _uris(self) -> list[str | None] | None:
        call = await self.client.once("show", *self.flock.at(self.site))
        return self.flock.shape.uris(call.reply["vms"]) if call.ok else None

    async def _open(self, uris: list[str], connections: list[Connection]) -> Session | None:
        estate, flock, begin = self.estate, self.flock, time.time()
        async with asyncio.timeout(5 * _PATIENCE_SECONDS):
            for uri in uris * 2:
                connections.append(await connect(uri))
            cells = await flock.shape.read(connections[: len(uris)])
        if self.site not in flock.open_at:
            return None
        for (uri, spare), present in zip(flock.spares, uris, strict=False):
            if uri != present and not flock.is_split:
                kind = "relaunched" if flock.site == self.site else "moved"
                estate.spawn(haunt(estate, flock, kind, uri, spare))
            else:
                spare.hang_up()
        flock.spares = list(zip(uris, connections[len(uris) :], strict=True))
        del connections[len(uris) :]
        flock.site, flock.opened = self.site, begin
        number = next(estate.numbers)
        return estate.record.add(Session(flock.name, self.site, number, cells, begin, time.time()))

    async def _work(self, session: Session, uris: list[str], connections: list[Connection]) -> None:
        estate, head, count = self.estate, max(session.cells), 0
        # Once the faults are over, a session that is older reads everything again.
        while not estate.is_over and session.begin > estate.calm_since:
            cell = self.random.randrange(len(session.cells))
            if self._cell_in_doubt is not None:
                cell = self._cell_in_doubt
            self._cell_in_doubt, number = cell, next(estate.numbers)
            write = Write(self.flock.name, session.number, number, head, cell, time.time())
            disk = cell // self.flock.shape.cells_per_disk
            sending = asyncio.create_task(self._send(estate.record.add(write), connections[disk]))
            while not (await asyncio.wait([sending], timeout=_PATIENCE_SECONDS))[0]:
                self.client.last_error = f"write {number} has had no answer"
                if (present := await self._uris()) and present[disk] != uris[disk]:
                    # The old host may still answer, and that answer counts.
                    estate.background.add(sending)
                    connections.pop(disk)
                    return
            if not sending.result():
                return
            self._cell_in_doubt, head, count = None, number, count + 1
            await asyncio.sleep(self._rest(count))

    async def _send(self, write: Write, connection: Connection) -> bool:
        shape = self.flock.shape
        offset = write.cell % shape.cells_per_disk * shape.cell_bytes
        with contextlib.suppress(*nbd.FAILURES):
            data = shape.encode(write.number)
            await connection.request(Command.WRITE, offset, len(data), data)
            write.acked = time.time()
            if self.random.random() < self._flush_odds:
                await connection.request(Command.FLUSH, 0, 0)
                write.flushed = time.time()
            return True
        return False

    def _rest(self, count: int) -> float:
        if self.flock.shape is STREAM:
            return 0 if count % _WRITES_PER_BURST else self.random.uniform(1, 5)
        # Runs with no rest test the cut. Long rests make turns that only note the time.
        return self.random.choices((0, 0.1, 0.6, 8), (70, 10, 19, 1))[0]
