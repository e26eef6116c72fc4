"""A customer who changes a flock while it runs, and then moves it."""

import asyncio
from itertools import chain

from .client import Client
from .content import BLOCK
from .flock import Flock, other
from .guest import Guest
from .history import SITES, Grown, Json, now
from .workload import make_disks

_REST_SECONDS = 0.1
# Up to two leaves of a map, so that a disk of one leaf may gain a level.
_GROWTH_BLOCKS = (100, 2000)
_ROUNDS_PER_FLOCK = 2


class Changer:
    def __init__(self, client: Client) -> None:
        self.client = client
        self.flock = Flock(client, client.random.choice(SITES), "changing")
        # By VM. A connection keeps its size, so each change brings a guest beside the older ones.
        self.guests: dict[str, list[Guest]] = {}
        self.forgotten: list[Guest] = []

    async def run(self, shared: range) -> None:
        client, flock = self.client, self.flock
        await flock.load(make_disks(client, shared))
        await self._connect_all()
        for _ in range(_ROUNDS_PER_FLOCK):
            for change in client.random.sample((self._grow, self._add, self._restart), 3):
                await change(client.random.choice(list(self.guests)))
                if snapshot := await flock.snapshot():
                    await flock.export(flock.site, snapshot)
            await self._move()
            if client.world.calm.is_set():
                break
        for guest in chain(self.forgotten, *self.guests.values()):
            await guest.close()
        await flock.destroy()

    async def _view(self, vm: str) -> Json:
        view = await self.flock.show()
        return view | {"vms": [found for found in view["vms"] if found["name"] == vm]}

    async def _disks(self, vm: str) -> dict[str, Json]:
        return {disk["name"]: disk for disk in (await self._view(vm))["vms"][0]["disks"]}

    async def _connect(self, vm: str, job: str = "") -> None:
        client, flock = self.client, self.flock
        while True:
            view = await self._view(vm)
            if all(disk["nbd_uri"] for disk in view["vms"][0]["disks"]):
                break
            await client.answer("launch", flock.at(), "--vm", vm, "--disks-only")
            await client.nap(0.2)
        guest = Guest(client, view, flock.site, flock.timeline, job)
        self.guests.setdefault(vm, []).append(guest)
        guest.start(_REST_SECONDS)
        await guest.work(5)
        await guest.scan()

    async def _connect_all(self, job: str = "") -> None:
        for vm in (await self.flock.show())["vms"]:
            await self._connect(vm["name"], job)

    async def _change(self, vm: str, disk: str, blocks: int, verb: str, *size: str) -> None:
        """A command that fails for an absent host has still made its change."""
        command = ("disk", verb, self.flock.at(), vm, disk, *size, str(blocks * BLOCK))
        while not (await self.client.answer(*command)).ok:
            if (await self._disks(vm)).get(disk, {}).get("size") == blocks * BLOCK:
                await self.client.healthy(self.flock.site)
                break
            await self.client.nap(0.5)
        self.flock.record(Grown(self.flock.timeline, f"{vm}/{disk}", blocks, now()))
        await self._connect(vm)

    async def _grow(self, vm: str) -> None:
        disk = self.client.random.choice(list((await self._disks(vm)).values()))
        blocks = disk["size"] // BLOCK + self.client.random.randint(*_GROWTH_BLOCKS)
        await self._change(vm, disk["name"], blocks, "resize")

    async def _add(self, vm: str) -> None:
        disk, blocks = self.client.world.name("d"), self.client.random.randint(*_GROWTH_BLOCKS)
        await self._change(vm, disk, blocks, "add", "--size")

    async def _restart(self, vm: str) -> None:
        await self.client.succeed("stop", self.flock.at(), "--vm", vm, "--force", purpose="one VM")
        await self._forget(vm)
        await self._connect(vm)

    async def _forget(self, *vms: str) -> None:
        """Fenced guests go on trying until others take their place."""
        for guest in self.forgotten:
            await guest.close()
        self.forgotten = [guest for vm in vms for guest in self.guests.pop(vm)]
        await asyncio.gather(*(guest.fenced() for guest in self.forgotten))

    async def _move(self) -> None:
        flock, begin = self.flock, now()
        job = await flock.send("move", "", "--disks-only", "--force")
        view = await self.client.job(job, until_launched=True) if job else {}
        if not job or not view["launched"]:
            # The flock may have been stopped, and started again on new sockets.
            for guest in chain(*self.guests.values()):
                await guest.close()
            self.guests.clear()
            await self._connect_all()
            return
        flock.site = other(flock.site)
        flock.note_cut(view["snapshot"], begin)
        await self._forget(*self.guests)
        await self._connect_all(job)
        if (await flock.arrive(job))["state"] == "done":
            await flock.export(flock.site, view["snapshot"])


async def run(client: Client, shared: range) -> None:
    while not client.world.calm.is_set():
        await Changer(client).run(shared)
