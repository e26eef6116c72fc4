"""Runs the command line as a user would, and records each command."""

import asyncio
import json
import math
import random
import secrets
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

from .history import Call, Fault, History, Json, now
from .load import Load
from .nbd import Dial

# A command that ends with any other code has not said whether it acted.
_FINAL_CODES = {"invalid", "not_found", "conflict", "failed", "full", "unauthorized", "forbidden"}


@dataclass
class World:
    """What the actors of one run share."""

    binary: Path
    config: Path
    folder: Path
    seed: int
    load: Load
    history: History = field(default_factory=History)
    # Set when the faults have stopped and the actors should wind up.
    calm: asyncio.Event = field(default_factory=asyncio.Event)
    # Whoever holds a site's lock is the only one to run `gc` there.
    collecting: dict[str, asyncio.Lock] = field(default_factory=lambda: defaultdict(asyncio.Lock))
    transfers: set[str] = field(default_factory=set)
    actions_done: int = 0
    # Keeps names and data apart from those of other runs on the same sites.
    salt: int = field(default_factory=lambda: secrets.randbits(20))
    # Connects to a host's Unix socket.
    dial: Dial = asyncio.open_unix_connection
    _taken: int = 0

    def numbers(self, count: int = 1) -> range:
        """Numbers never used before, for block values and ids."""
        first = (self.salt << 32) + self._taken + 1
        self._taken += count
        return range(first, first + count)

    async def unharmed(self) -> None:
        """Returns once no fault is under way."""
        while any(fault.end == math.inf for fault in self.history.all(Fault)):
            await asyncio.sleep(0.2)

    def name(self, stem: str) -> str:
        return f"{stem}-{self.numbers()[0]:x}"


class Client:
    """One actor's commands, its random choices, and what it is waiting for."""

    def __init__(self, world: World, name: str) -> None:
        self.world, self.name = world, name
        self.random = random.Random(f"{world.seed}/{name}")
        self.doing = ""
        self.last_error = ""

    def deal(self, cards: list[str]) -> Iterator[str]:
        """Without end, and all of them before any comes again."""
        while True:
            yield from self.random.sample(cards, len(cards))

    async def once(
        self, *args: str, purpose: str = "", request: str = "", config: Path | None = None
    ) -> Call:
        self.doing = " ".join(args)
        flags = ["--json", "--config", str(config or self.world.config)]
        flags += ["--request-id", request] if request else []
        begin = now()
        pipe = asyncio.subprocess.PIPE
        process = await asyncio.create_subprocess_exec(
            self.world.binary, *flags, *args, stdin=pipe, stdout=pipe, stderr=pipe
        )
        try:
            out, err = await process.communicate(b"")
        finally:
            if process.returncode is None:
                process.kill()
                await process.wait()
        try:
            reply = json.loads(out)
        except ValueError:
            said = (out + err).decode(errors="replace")[-500:]
            reply = {"code": "no_json", "error": said, "exit": process.returncode}
        if args[0] == "status":
            reply.pop("nodes", None)
        call = Call(begin, now(), list(args), request, purpose, process.returncode == 0, reply)
        self.world.history.add(call)
        if not call.ok:
            self.last_error = f"{self.doing}: {json.dumps(reply)}"
        return call

    async def answer(self, *args: str, purpose: str = "") -> Call:
        """Repeats a command under one request id until it has succeeded or surely failed."""
        request = self.world.name("request")
        while True:
            call = await self.once(*args, purpose=purpose, request=request)
            if call.ok or call.reply.get("code", "failed") in _FINAL_CODES:
                break
            await asyncio.sleep(0.3)
        repeatable = args[0] in ("snapshot", "copy", "move", "restore") or "--detach" in args
        if self.random.random() < 0.2 and call.ok and repeatable:
            await self.once(*args, purpose="repeat", request=request)
        return call

    async def succeed(self, *args: str, purpose: str = "") -> Json:
        """Tries afresh until the command succeeds. The run's deadline bounds this."""
        while not (call := await self.answer(*args, purpose=purpose)).ok:
            await asyncio.sleep(0.5)
        return call.reply

    async def nap(self, seconds: float) -> None:
        await asyncio.sleep(seconds * self.world.load.slowness)

    async def healthy(self, site: str, purpose: str = "") -> Json:
        while not (status := await self.succeed("status", site, purpose=purpose))["healthy"]:
            self.last_error = f"{site} is not healthy: {status['problems']}"
            await self.nap(0.3)
        return status

    async def open_jobs(self, site: str) -> list[Json]:
        states = ("--state", "queued,running,stalled,unknown")
        listed = (await self.succeed("job", "ls", site, *states))["jobs"]
        return [job for job in listed if not job["ended"]]

    async def job(self, job: str, until_launched: bool = False) -> Json:
        while True:
            view = await self.succeed("job", "show", job, purpose="job")
            if view["ended"]:
                self.world.transfers.discard(job)
                return view
            self.world.transfers.add(job)
            if until_launched and view["launched"]:
                return view
            self.last_error = f"job {job} is {view['state']}: {view['step']}: {view['error']}"
            await self.nap(0.1)
