"""Plays the hypervisor of one launch: writers and readers on all of a flock's disks."""

import asyncio
import contextlib
import random
from collections.abc import Awaitable, Callable, Sequence

from . import nbd
from .client import Client
from .content import BLOCK, ZERO, decode, encode, pack
from .history import Fenced, Io, Json, Session, now
from .nbd import Command

_SCAN_BLOCKS = 128
# Over 1 MiB, which is the most that one entry of a journal holds.
_STREAM_BLOCKS = 300
# How long a fenced session's writers get to show whether they can still write.
_STALE_WRITE_SECONDS = 0.5
_REDIAL_REST_SECONDS = 0.1


class Lane:
    """A connection to each disk. Each request begins after the one before has ended."""

    def __init__(self, guest: "Guest") -> None:
        self.guest = guest
        self.history = guest.client.world.history
        self.connections: dict[str, nbd.Connection] = {}

    def close(self) -> None:
        while self.connections:
            connection = self.connections.popitem()[1]
            if self.guest.hangs_up:
                connection.hang_up()
            else:
                connection.close()

    async def write(self, disk: str, block: int, values: Sequence[int], how: str) -> bool:
        command = {"trim": Command.TRIM, "zero": Command.WRITE_ZEROES}.get(how, Command.WRITE)
        data = b"".join(map(encode, values)) if command == Command.WRITE else b""

        async def send(connection: nbd.Connection, _: Io) -> None:
            await connection.request(
                command, block * BLOCK, len(values) * BLOCK, data, fua=how == "fua"
            )

        return await self._run("fua" if how == "fua" else "write", disk, block, values, send)

    async def flush(self, disk: str) -> bool:
        async def send(connection: nbd.Connection, _: Io) -> None:
            await connection.request(Command.FLUSH, 0, 0)

        return await self._run("flush", disk, 0, [], send)

    async def read(self, disk: str, block: int, count: int) -> bool:
        async def send(connection: nbd.Connection, io: Io) -> None:
            io.values = pack(decode(await connection.read(block * BLOCK, count * BLOCK)))

        return await self._run("read", disk, block, [], send)

    async def holes(self, disk: str, block: int, count: int) -> bool:
        async def send(connection: nbd.Connection, io: Io) -> None:
            for hole in await connection.holes(block * BLOCK, count * BLOCK):
                first, stop = -(-hole.start // BLOCK), hole.stop // BLOCK
                zeros = pack([ZERO] * (stop - first))
                self.history.add(Io(io.begin, now(), io.session, "hole", disk, first, zeros, True))

        return await self._run("status", disk, block, [], send)

    async def _run(
        self,
        op: str,
        disk: str,
        block: int,
        values: Sequence[int],
        send: Callable[[nbd.Connection, Io], Awaitable[None]],
    ) -> bool:
        """A request has no timeout, as under QEMU. One that is abandoned is recorded as failed."""
        io = Io(now(), float("inf"), self.guest.id, op, disk, block, pack(values), False)
        try:
            if disk not in self.connections:
                self.connections[disk] = await nbd.Connection.open(
                    self.guest.uris[disk], self.guest.client.world.dial
                )
            io.begin = now()
            self.history.add(io)
            await send(self.connections[disk], io)
            io.ok = True
        except nbd.FAILURES as error:
            if not self.guest.is_fenced:
                uri = self.guest.uris[disk]
                self.guest.client.last_error = f"{op} on {disk} at {uri}: {error!r}"
            # A socket that refuses is kept, to show whether it works later.
            if not isinstance(error, nbd.Refused) and disk in self.connections:
                self.connections.pop(disk).hang_up()
        finally:
            io.end = now()
        if not io.ok:
            await self.guest.client.nap(0.05)
        return io.ok


class Guest:
    def __init__(self, client: Client, view: Json, site: str, timeline: int, job: str) -> None:
        self.client = client
        self.id = client.world.numbers()[0]
        self.label = f"{site}:{view['name']}"
        disks = {f"{vm['name']}/{d['name']}": d for vm in view["vms"] for d in vm["disks"]}
        self.uris: dict[str, str] = {name: disk["nbd_uri"] for name, disk in disks.items()}
        self.blocks: dict[str, int] = {name: disk["size"] // BLOCK for name, disk in disks.items()}
        # While set, writers do not rest, so that a cut or a fence meets requests in flight.
        self.rush = False
        # Its connections vanish, as those of a hypervisor that is killed do.
        self.hangs_up = False
        self.is_fenced = False
        self._writes = 0
        self._tasks: list[asyncio.Task[None]] = []
        client.world.history.add(Session(self.id, timeline, site, view["name"], job, now()))

    def start(self, rest: float) -> None:
        self.start_chain(rest)
        for work, pause in ((self._write, 2), (self._write, 5), (self._read, 2)):
            self._tasks.append(asyncio.create_task(self._loop(work, rest * pause)))

    def start_chain(self, rest: float) -> None:
        self._tasks.append(asyncio.create_task(self._loop(self._chain, rest)))

    async def close(self, keep: int = 0) -> None:
        for task in self._tasks[keep:]:
            task.cancel()
        while self._tasks[keep:]:
            with contextlib.suppress(asyncio.CancelledError):
                await self._tasks.pop()

    def note_fenced(self) -> None:
        self.is_fenced = True
        self.client.world.history.add(Fenced(self.id, now()))

    async def fenced(self) -> None:
        """Writers that were cut off go on, as a forgotten guest's would, and two until `close`.

        The chain keeps its sockets for as long as they last. The other dials for every write.
        """
        self.note_fenced()
        if self._tasks:
            await self.client.nap(_STALE_WRITE_SECONDS)
            await self.close(keep=1)
            self._tasks.append(asyncio.create_task(self._loop(self._redial, _REDIAL_REST_SECONDS)))

    async def work(self, writes: int) -> None:
        """Returns after that many more writes have been acknowledged."""
        self.client.doing = f"write to {self.label}"
        goal = self._writes + writes
        while self._writes < goal:
            await asyncio.sleep(0.02)

    async def scan(self) -> None:
        """Reads every block: mostly in random order, and at times in turn, so hosts read ahead."""
        self.client.doing = f"read all of {self.label}"
        pieces = [(d, b) for d, size in self.blocks.items() for b in range(0, size, _SCAN_BLOCKS)]
        if in_turn := self.client.random.random() < 0.25:
            pieces.reverse()
        else:
            self.client.random.shuffle(pieces)

        async def reader() -> None:
            with contextlib.closing(Lane(self)) as lane:
                while pieces:
                    disk, block = pieces.pop()
                    count = min(_SCAN_BLOCKS, self.blocks[disk] - block)
                    await lane.holes(disk, block, count)
                    while not await lane.read(disk, block, count):
                        pass

        await asyncio.gather(*(reader() for _ in range(1 if in_turn else 4)))

    async def _loop(
        self,
        work: Callable[[Lane, random.Random], Awaitable[None]],
        rest: float,
    ) -> None:
        choices = random.Random(self.client.random.random())
        with contextlib.closing(Lane(self)) as lane:
            while True:
                await work(lane, choices)
                if not (self.rush and work == self._chain):
                    await asyncio.sleep(choices.expovariate(1 / rest))

    def _place(self, choices: random.Random) -> tuple[str, int, int]:
        """Mostly small requests, mostly near the start of a disk."""
        disk = choices.choice(list(self.blocks))
        count = choices.choice((1, 1, 1, 2, 4, 8, 48))
        return disk, int(choices.random() ** 3 * (self.blocks[disk] - count)), count

    async def _chain(self, lane: Lane, choices: random.Random) -> None:
        """One write to each disk in turn: the order that a cut must respect."""
        for disk, size in self.blocks.items():
            value = self.client.world.numbers()
            acknowledged = await lane.write(disk, choices.randrange(size // 4), value, "plain")
            self._writes += acknowledged

    async def _write(self, lane: Lane, choices: random.Random) -> None:
        disk, block, count = self._place(choices)
        how = choices.choice(["plain"] * 4 + ["fua"] * 3 + ["trim", "zero"])
        values = [ZERO] * count if how in ("trim", "zero") else self.client.world.numbers(count)
        if await lane.write(disk, block, values, how) and choices.random() < 0.3:
            await lane.flush(disk)

    async def stream(self) -> None:
        """Writes the largest disk in order, in large requests, and then flushes."""
        disk = max(self.blocks, key=self.blocks.__getitem__)
        self.client.doing = f"stream to {self.label}"
        with contextlib.closing(Lane(self)) as lane:
            for block in range(0, self.blocks[disk] - _STREAM_BLOCKS, _STREAM_BLOCKS):
                values = self.client.world.numbers(_STREAM_BLOCKS)
                while not await lane.write(disk, block, values, "plain"):
                    values = self.client.world.numbers(_STREAM_BLOCKS)
            await lane.flush(disk)

    async def _redial(self, lane: Lane, choices: random.Random) -> None:
        disk, block, _ = self._place(choices)
        self.client.world.history.add(Io(now(), now(), self.id, "dial", disk, block, [], False))
        await lane.write(disk, block, self.client.world.numbers(), "plain")
        lane.close()

    async def _read(self, lane: Lane, choices: random.Random) -> None:
        await (lane.read if choices.random() < 0.9 else lane.holes)(*self._place(choices))
