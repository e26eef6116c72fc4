"""The mixed load. Each actor owns its flocks, and ends by reading all of them back."""

import asyncio
import itertools
from collections.abc import Iterator

from .client import Client
from .content import ZERO
from .flock import Disks, Flock, other
from .guest import Guest
from .history import SITES, now

_SNAPSHOTS_KEPT = 3
_FORGOTTEN_KEPT = 2
_FREIGHT_BLOCKS = 32768


def make_disks(client: Client, shared: range, count_max: int | None = None) -> Disks:
    """Runs of new data, of zeros, and of data that other flocks have or had at other offsets.

    Others have the flock's own blocks in another order, so that they share blocks and no chunk.
    """
    disks: Disks = {}
    earlier = [ZERO]
    load = client.world.load
    for disk, size in list(load.shape.items())[:count_max]:
        values: list[int] = []
        while len(values) < size:
            count = client.random.randint(*load.run_blocks)
            start = client.random.randrange(len(shared) - count)
            zeros = [ZERO] * count * load.sparseness
            shuffled = client.random.choices(earlier, k=count)
            kinds = (client.world.numbers(count), shared[start : start + count], zeros, shuffled)
            values += (run := client.random.choice(kinds))
            earlier += run
        disks[disk] = values[:size]
    return disks


class Tenant:
    """Keeps one flock running, and snapshots, copies, moves, clones and restores it."""

    guest: Guest

    def __init__(
        self, client: Client, site: str, shared: range, rest: float, disks: int | None = None
    ) -> None:
        self.client, self.shared, self.rest, self.disks = client, shared, rest, disks
        self.flock = Flock(client, site, "tenant")
        self.forgotten: list[Guest] = []

    async def run(self, actions: Iterator[str]) -> None:
        await self.work(actions)
        await self._audit()
        await self.close()
        await self.flock.destroy()

    async def work(self, actions: Iterator[str]) -> None:
        """Until the calm. Its guest writes on."""
        client = self.client
        await self.flock.load(make_disks(client, self.shared, self.disks))
        await self._launch()
        while not client.world.calm.is_set():
            action = getattr(self, f"_{next(actions)}")
            writes = client.random.randint(*client.world.load.writes_between_actions)
            await self.guest.work(writes)
            await action()
            await self._thin()
            client.world.actions_done += 1

    async def close(self) -> None:
        for guest in (self.guest, *self.forgotten):
            await guest.close()

    async def _launch(self, job: str = "") -> None:
        self.guest = await self.flock.launch(job)
        self.guest.hangs_up = self.client.random.random() < 0.25
        self.guest.start(self.rest)

    async def _forget(self, guest: Guest) -> None:
        """A fenced guest goes on trying through the next few launches."""
        self.forgotten.append(guest)
        await guest.fenced()
        if len(self.forgotten) > _FORGOTTEN_KEPT:
            await self.forgotten.pop(0).close()

    async def _stop(self) -> None:
        if self.client.random.random() < 0.3:
            await self.guest.close()
            stopped = (await self.client.answer("stop", self.flock.at(), "--timeout", "3s")).ok
        else:
            stopped = False
        if not stopped:
            await self.client.succeed("stop", self.flock.at(), "--force")
        await self._forget(self.guest)

    async def _snapshots(self, count: int = 3) -> None:
        self.guest.rush = True
        names = [await self.flock.snapshot() for _ in range(count)]
        self.guest.rush = False
        for name in filter(None, names):
            await self.flock.export(self.flock.site, name)

    async def _stream(self) -> None:
        await asyncio.gather(self.guest.stream(), self._snapshots(1))
        await self.guest.scan()

    async def _restart(self) -> None:
        await self._stop()
        await self._launch()
        await self.guest.scan()

    async def _restore(self) -> None:
        if saved := self.flock.saved[self.flock.site]:
            snapshot = self.client.random.choice(saved)
            await self.flock.export(self.flock.site, snapshot)
            await self._stop()
            await self.flock.restore(snapshot)
            await self._launch()
            await self.guest.scan()

    async def _update(self) -> None:
        await self.guest.scan()
        await self._stop()
        await self.flock.load(make_disks(self.client, self.shared, self.disks))
        await self._launch()

    async def _copy(self) -> None:
        """Runs a clone at the destination while the snapshot arrives."""
        flock, there = self.flock, other(self.flock.site)
        if not (snapshot := await flock.snapshot()):
            return
        await flock.export(flock.site, snapshot)
        if not (job := await flock.send("copy", snapshot)):
            return
        arrival = asyncio.create_task(flock.arrive(job))
        while not (clone := await flock.clone(there, snapshot)) and not arrival.done():
            await self.client.nap(0.05)
        if clone:
            guest = await clone.launch(job)
            guest.start(self.rest)
            try:
                await guest.scan()
                await arrival
                await guest.scan()
            finally:
                await guest.close()
            await clone.destroy()
        if (await arrival)["state"] == "done":
            await flock.export(there, snapshot)

    async def _move(self) -> None:
        flock, client, choices = self.flock, self.client, self.client.random
        source, begin = flock.site, now()
        flags = ["--disks-only", "--when", choices.choice(("ready", "ready", "ready", "complete"))]
        force, cancel, drop = (choices.random() < odds for odds in (0.8, 0.15, 0.5))
        if not force:
            await self.guest.close()
        job = await flock.send("move", "", *flags, *(["--force"] if force else ["--timeout=3s"]))
        if job and cancel:
            await asyncio.sleep(choices.uniform(0, 0.2))
            await client.answer("job", "cancel", job)
        view = await client.job(job, until_launched=True) if job else {}
        if not job or not view["launched"]:
            await self.guest.close()
            await self._launch()
            return
        flock.site = other(source)
        flock.note_cut(view["snapshot"], begin)
        # The old sockets are at another site, so the new guest need not wait for the old one.
        stale = asyncio.create_task(self._forget(self.guest))
        await asyncio.sleep(0)
        await self._launch(job)
        arrival = asyncio.create_task(flock.arrive(job))
        scan = asyncio.create_task(self.guest.scan())
        await client.once("launch", flock.at(source), "--disks-only", purpose="moved away")
        if drop and choices.random() < 0.5:
            await flock.drop(source, view["snapshot"])
        elif drop:
            await flock.remove(source)
        await asyncio.gather(stale, scan)
        client.doing = f"job wait {job}"
        if (await arrival)["state"] == "done":
            await flock.export(flock.site, view["snapshot"])

    async def _promote(self) -> None:
        """Takes the flock from a home that is still writing, which must keep what it wrote."""
        flock, home = self.flock, self.flock.site
        if not (snapshot := await flock.snapshot()):
            return
        await flock.copy(snapshot)
        await flock.export(other(home), snapshot)
        await self.guest.work(10)
        known = await flock.listed(home)
        await self.client.succeed("promote", flock.at(other(home), snapshot), "--force")
        while not (kept := {n for n in await flock.listed(home) - known if n.startswith("fenced")}):
            await self.client.nap(0.2)
        await self._forget(self.guest)
        flock.note_cut(min(kept), now())
        flock.note_saved(home, min(kept))
        await flock.export(home, min(kept))
        flock.site = other(home)
        flock.begin_timeline(flock.key(snapshot))
        await self._launch()
        await self.guest.scan()

    async def _thin(self) -> None:
        """Each snapshot is read once more before it goes, when it has seen the most cycles."""
        for site, saved in self.flock.saved.items():
            if len(saved) > _SNAPSHOTS_KEPT:
                await self.flock.show(site)
            while len(saved) > _SNAPSHOTS_KEPT:
                await self.client.succeed("verify", self.flock.at(site, saved[0]))
                await self.flock.drop(site, saved[0])

    async def _audit(self) -> None:
        flock = self.flock
        await self.guest.work(10)
        await self.guest.scan()
        for site in SITES:
            await self.client.healthy(site)
            for snapshot in sorted(await flock.listed(site, "final")):
                await flock.export(site, snapshot)
                await self.client.succeed("verify", flock.at(site, snapshot))
        await self._snapshots(1)


async def churn(client: Client, shared: range) -> None:
    """Imports, copies and deletes the same data over and over, so that doomed chunks are reused."""
    # An image that shares data with a booted disk borrows a boot profile, which is new data and
    # rightly crosses. The private image's twin must send nothing at all.
    private = make_disks(client, client.world.numbers(len(shared)))
    for disks in itertools.cycle((private, make_disks(client, shared))):
        if client.world.calm.is_set():
            return
        site = client.random.choice(SITES)
        first, twin = Flock(client, site, "churn"), Flock(client, site, "twin")
        snapshot = await first.load(disks)
        await first.copy(snapshot)
        twin_snapshot = await twin.load(disks)
        job = (await twin.copy(twin_snapshot))["job"]
        purpose = "already held" if disks is private else "held but for profiles"
        await client.succeed("job", "show", job, purpose=purpose)
        await first.destroy()
        await client.nap(client.random.uniform(0, 2))
        for place in SITES:
            await twin.export(place, twin_snapshot)
        await twin.destroy()
        await client.nap(client.random.uniform(0, 1))


async def send_freight(client: Client, site: str) -> None:
    """A copy large enough for the sites to learn that the link is fast, read while it arrives."""
    flock = Flock(client, site, "freight")
    snapshot = await flock.load({"a/root": list(client.world.numbers(_FREIGHT_BLOCKS))})

    async def read_early() -> None:
        while not (clone := await flock.clone(other(site), snapshot)):
            await client.nap(0.05)
        guest = await clone.launch()
        try:
            await guest.scan()
        finally:
            await guest.close()
        await clone.destroy()

    await asyncio.gather(flock.copy(snapshot), read_early())
    await flock.export(other(site), snapshot)
    await flock.destroy()


async def freight(client: Client, site: str) -> None:
    while not client.world.calm.is_set():
        await send_freight(client, site)
        await client.nap(client.random.uniform(0, 20))


async def collect(client: Client, site: str) -> None:
    while True:
        async with client.world.collecting[site]:
            cycle = await client.once("gc", site)
        if not cycle.reply.get("bytes_freed"):
            await asyncio.sleep(0.05)
        await asyncio.sleep(client.world.load.gc_rest_seconds)


def deal_actions(client: Client) -> Iterator[str]:
    """The tenants share these, so that every kind comes early even in a slow run."""
    others = ["snapshots", "snapshots", "copy", "restore", "update", "restart", "promote"]
    return client.deal(["move"] * client.world.load.moves + [*others, "stream"])


async def tenant(
    client: Client, site: str, shared: range, rest: float, actions: Iterator[str]
) -> None:
    await Tenant(client, site, shared, rest).run(actions)
