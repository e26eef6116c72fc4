"""A site loses its catalog, and is restored from a backup that was made under load.

The load goes on well past the backup, and guests write through the loss. An operator then does
what docs/catalog.md says, and must get every flock back to work or be rid of it.
"""

import asyncio
import contextlib
import re
from collections.abc import Iterator
from datetime import datetime

from . import spoil
from .client import Client
from .flock import Flock, other
from .guest import Guest, Lane
from .history import SITES, Dropped, Json, Recovered, Saved, Spared, now
from .processes import Processes
from .workload import Tenant

_DISK = "a/root"
_ACTIONS_BEFORE_BACKUP = (1, 6)
_ACTIONS_AFTER_BACKUP = (3, 8)
_STANDBY_KEEPS = 3
# Ten minutes' worth.
_LEAVER_BLOCKS, _LEAVER_CAP = 1024, "50kbit"


class Disaster:
    def __init__(self, client: Client, cluster: Processes, site: str, hasty: bool) -> None:
        """A `hasty` operator runs `gc` first, while a flock that has left is still arriving.

        Any other runs it last, and has a schedule whose standby must keep its copies until then.
        """
        self.client, self.cluster, self.site, self.hasty = client, cluster, site, hasty
        self.world, self.history = client.world, client.world.history
        self.backup = self.world.folder / f"{self.world.name('backup')}.json"
        self.backed_up = (0.0, 0.0)
        self.tenants: list[Tenant] = []
        # Beside the tenants'. These only write, so the backup is sure to find them doing that.
        self.guests: dict[Flock, Guest] = {}
        self.protected, self.pair, self.leaver, self.late = (
            Flock(client, site, stem) for stem in ("protected", "pair", "leaver", "late")
        )
        self.kept_key, self.revoked_key = self.world.name("kept"), self.world.name("revoked")
        self.revoked_config = self.world.config.with_stem(self.revoked_key)

    async def live(self) -> None:
        """Everything up to the loss, while the tenants work."""
        client, site = self.client, self.site
        await self._start(self.protected, {_DISK: 300})
        await self._start(self.pair, {_DISK: 300, "b/root": 300})
        await self.leaver.load({_DISK: list(self.world.numbers(_LEAVER_BLOCKS))})
        if not self.hasty:
            schedule = ("--every", "2s", "--keep-last", str(_STANDBY_KEEPS))
            await client.succeed("protect", self.protected.at(), other(site), *schedule)
            while not await self.protected.listed(other(site)):
                await client.nap(0.3)
        await self._issue_keys()

        await self._await_actions(*_ACTIONS_BEFORE_BACKUP)
        # These keep the disks' roots from collection, so that more than damage is left to restore.
        await asyncio.gather(self.protected.snapshot(), self.pair.snapshot())
        await asyncio.sleep(client.random.uniform(0.5, 2.5))
        begin = now()
        await client.succeed("site", "backup", site, str(self.backup))
        self.backed_up = (begin, now())

        await client.succeed("credential", "revoke", site, self.revoked_key)
        await self._await_actions(*_ACTIONS_AFTER_BACKUP)
        for _ in range(3):
            await client.succeed("gc", site)
        self.world.calm.set()

    async def strike(self) -> None:
        """The loss and the restore, as far as the operator's `gc`."""
        client, site = self.client, self.site
        job = await self._send_leaver_away()
        newer = await self._write_late()
        with contextlib.ExitStack() as frozen:
            # It hears of the restore only once its flocks have been fenced.
            if host := client.random.choice([None, *self.cluster.nodes(site, "host")]):
                frozen.enter_context(self.cluster.paused(host))
            standby = await self._restore()
            probing = asyncio.create_task(self._launch_what_has_left())
            while host and {n["name"]: n for n in await self.cluster.listed(site)}[host.name]["up"]:
                await client.nap(0.2)
            await self._await_confirmed(self.protected)
            stale = [guest for flock, guest in self._at_work() if flock.site == site]
            fencing = asyncio.gather(*(guest.fenced() for guest in stale))
        await fencing
        if not self.hasty:
            await self._see_standby_spared(standby["snapshots"][-1]["name"])
        for what, (folder, values) in newer.items():
            self.history.add(Spared(what, site, len(values), await self._count(folder, values)))
        await client.once("ls", site, purpose="revoked", config=self.revoked_config)

        if self.hasty:
            await self._collect_at_once()
            await client.succeed("show", self.leaver.at(), purpose="after a hasty gc")
        await client.succeed("link", "cap", site, other(site), "off")
        await self.leaver.arrive(job)
        self.guests[self.leaver] = await self.leaver.launch(job)
        await self.guests[self.leaver].scan()
        for place in SITES:
            while jobs := await client.open_jobs(place):
                client.last_error = f"{place} has open jobs: {jobs}"
                await client.nap(0.3)
        probing.cancel()

    async def mend(self) -> None:
        """Every flock goes back to work, or is removed. At the end all are."""
        client, site = self.client, self.site
        working = {flock.name: (flock, guest) for flock, guest in self._at_work()}
        names = {flock["name"] for flock in (await client.succeed("ls", site))["flocks"]}
        flocks = [self._known(name) for name in sorted(names | working.keys())]

        async def see_to(flock: Flock) -> None:
            if flock.name in working and working[flock.name][0].site != site:
                await self._sort_snapshots(flock)
                guest = working[flock.name][1]
                await guest.scan()
                for place in SITES:
                    await flock.show(place, purpose="final")
            elif flock.name == self.protected.name and not self.hasty:
                await self._sort_snapshots(flock)
            else:
                await self._revive(flock)

        await asyncio.gather(*map(see_to, flocks))
        await client.healthy(site)
        old = {saved.key for saved in self.history.all(Saved) if saved.at < self.backed_up[0]}
        for flock in flocks:
            for snapshot in await flock.listed(site):
                if flock.key(snapshot) in old:
                    await client.succeed("verify", flock.at(site, snapshot), purpose="repaired")
        for _ in range(3):
            await client.succeed("gc", site)
        for flock in flocks:
            for snapshot in await flock.listed(site):
                await flock.export(site, snapshot)

        for tenant in self.tenants:
            await tenant.close()
        for guest in self.guests.values():
            await guest.close()
        for found in (await client.succeed("status", site))["imports"]:
            await client.answer("rm", f"{site}:{found['flock']}", "--imports", "--yes")
        names = {flock["name"] for flock in (await client.succeed("ls", other(site)))["flocks"]}
        await asyncio.gather(*(self._known(n).destroy() for n in names | {f.name for f in flocks}))

    def _at_work(self) -> Iterator[tuple[Flock, Guest]]:
        yield from ((tenant.flock, tenant.guest) for tenant in self.tenants)
        yield from self.guests.items()

    def _known(self, name: str) -> Flock:
        """A flock that the operator knows by name only."""
        flock = Flock(self.client, self.site, "")
        flock.name = name
        for saved in self.history.all(Saved):
            owner, _, snapshot = saved.key.partition("@")
            if owner == name:
                flock.saved[saved.site].append(snapshot)
        return flock

    async def _start(self, flock: Flock, sizes: dict[str, int]) -> None:
        await flock.load({disk: list(self.world.numbers(size)) for disk, size in sizes.items()})
        self.guests[flock] = await flock.launch()
        self.guests[flock].start_chain(0.1)

    async def _issue_keys(self) -> None:
        for name in (self.kept_key, self.revoked_key):
            made = await self.client.succeed(
                "credential", "create", self.site, name, "--role", "admin"
            )
        config = re.sub(
            r'token = ".*"', f'token = "{made["token"]}"', self.world.config.read_text()
        )
        self.revoked_config.write_text(config)
        await self.client.once(
            "ls", self.site, purpose="not yet revoked", config=self.revoked_config
        )

    async def _await_actions(self, least: int, most: int) -> None:
        goal = self.world.actions_done + self.client.random.randint(least, most)
        self.client.doing = "wait for the tenants"
        while self.world.actions_done < goal:
            await asyncio.sleep(0.05)

    async def _write(self, guest: Guest, values: range) -> None:
        with contextlib.closing(Lane(guest)) as lane:
            while not await lane.write(_DISK, 0, values, "fua"):
                pass

    async def _send_leaver_away(self) -> str:
        """It runs at the other site, on data that is newer than the backup and still here."""
        client, flock = self.client, self.leaver
        await self._write(await flock.launch(), self.world.numbers(_LEAVER_BLOCKS))
        if self.hasty:
            await client.succeed("link", "cap", self.site, other(self.site), _LEAVER_CAP)
        while True:
            job = await flock.send("move", "", "--disks-only", "--force")
            if job and (await client.job(job, until_launched=True))["launched"]:
                flock.site = other(self.site)
                return job
            await client.nap(0.5)

    async def _write_late(self) -> dict[str, tuple[str, range]]:
        """What only a newer backup could bring back, and the folders that it is in."""
        imported, flushed = self.world.numbers(100), self.world.numbers(3)
        await self.late.load({_DISK: list(imported)})
        self.guests[self.late] = await self.late.launch()
        await self._write(self.guests[self.late], flushed)
        return {"chunks": (spoil.PACKS, imported), "flushed writes": (spoil.JOURNALS, flushed)}

    async def _count(self, folder: str, values: range) -> int:
        """A fold may have moved writes from a journal to the packs."""
        nodes, found = self.cluster.nodes(self.site, "storage"), set[int]()
        for place in {folder, spoil.PACKS}:
            found |= {c.value for c in await asyncio.to_thread(spoil.find, nodes, place, values)}
        return len(found)

    async def _restore(self) -> Json:
        """Gives the protected flock as its standby had it."""
        client, cluster, site = self.client, self.cluster, self.site
        foreign = self.backup.with_suffix(".foreign")
        await client.succeed("site", "backup", other(site), str(foreign))
        voters = client.random.sample(cluster.nodes(site, "catalog"), 3)
        async with cluster.fault("restore a backup", site), cluster.killed(voters[:1]):
            async with cluster.killed(voters[1:]):
                for saved in self.history.all(Saved):
                    if saved.site == site and saved.at > self.backed_up[0]:
                        self.history.add(Dropped(saved.key, site, now()))
                earlier = await self.protected.show(other(site))
                # The others take the restored catalog whatever their folders hold.
                for node in voters[: client.random.randint(1, 3)]:
                    (node.data / "catalog/catalog.redb").unlink()
            folder = ("--dir", str(voters[0].data.with_name("node")), "--force")
            await client.once("site", "restore", str(foreign), *folder, purpose="foreign backup")
            reply = await client.succeed("site", "restore", str(self.backup), *folder)
            named = int(self.kept_key in reply.get("credentials", ()))
            self.history.add(Spared("names of the credentials brought back", site, 1, named))
            # The other voters may have sent later copies, until the restore fenced them.
            standby = await self.protected.show(other(site))
        if not self.hasty:  # Otherwise there is no standby.
            then, since = (
                datetime.fromisoformat(it["snapshots"][-1]["created"]) for it in (earlier, standby)
            )
            self.history.add(Spared("newest copies at the standby", site, 1, int(since >= then)))
        return standby

    async def _launch_what_has_left(self) -> None:
        client = Client(self.world, self.world.name("second writer"))
        gone = [self.leaver, *(t.flock for t in self.tenants if t.flock.site != self.site)]
        while True:
            at = client.random.choice(gone).at(self.site)
            await client.once("launch", at, "--disks-only", purpose="moved away")
            await client.nap(0.2)

    async def _jobs(self, flock: Flock) -> list[Json]:
        return [job for job in await self.client.open_jobs(self.site) if job["flock"] == flock.name]

    async def _await_confirmed(self, flock: Flock) -> None:
        while jobs := [j for j in await self._jobs(flock) if j["kind"] == "confirm"]:
            self.client.last_error = f"{flock.at()} has open jobs: {jobs}"
            await self.client.nap(0.2)

    async def _see_standby_spared(self, newest: str) -> None:
        """The schedule sends enough copies of the restored state to push out those of the lost."""
        flock, standby = self._known(self.protected.name), other(self.site)
        seen = await flock.listed(standby)
        goal = len(seen) + _STANDBY_KEEPS + 1
        if guest := await self._revive(flock):
            guest.start_chain(0.2)
            while len(seen) < goal:
                seen |= await flock.listed(standby)
                self.client.last_error = f"too few copies: {(await flock.show())['protection']}"
                await self.client.nap(0.3)
            await guest.close()
        is_kept = newest in await flock.listed(standby)
        self.history.add(Spared("snapshots of the standby", self.site, 1, int(is_kept)))
        await self.client.succeed("protect", flock.at(), "--off")

    async def _status(self) -> tuple[set[str], str]:
        """What it names as damaged, and its problems."""
        status = await self.client.succeed("status", self.site, purpose="restored")
        named = {name.partition("/")[2] for name in status["damaged"]}
        return named, str(status["problems"])

    async def _collect_at_once(self) -> None:
        """A damaged map stops collection, so every flock that `status` names goes first."""
        cycles = 0
        while cycles < 3:
            for name in {key.partition("@")[0] for key in (await self._status())[0]}:
                flock = self._known(name)
                for job in await self._jobs(flock):
                    if job["kind"] == "copy":
                        await self.client.answer("job", "cancel", job["job"])
                await self.client.answer("stop", flock.at(), "--force")
                await flock.remove(self.site)
            cycles += (await self.client.answer("gc", self.site)).ok

    async def _is_sound(self, flock: Flock, snapshot: str) -> bool:
        """It reads back, unless `status` has warned of it. Then it is removed."""
        named, problems = await self._status()
        is_checking = "while the snapshots are checked" in problems
        purpose = "finds loss" if is_checking or flock.key(snapshot) in named else "unnamed"
        if flock.key(snapshot) in self._kept():
            purpose = ""
        while snapshot in await flock.listed(self.site):
            call = await self.client.answer(
                "verify", flock.at(self.site, snapshot), purpose=purpose
            )
            if call.ok and await flock.try_export(self.site, snapshot):
                return True
            if call.reply.get("missing"):
                await flock.drop(self.site, snapshot)
        return False

    def _kept(self) -> set[str]:
        """The snapshots that were confirmed before the backup, and that nobody has deleted."""
        saved = {
            s.key
            for s in self.history.all(Saved)
            if s.site == self.site and s.at < self.backed_up[0]
        }
        return saved - {drop.key for drop in self.history.all(Dropped) if drop.site == self.site}

    async def _sort_snapshots(self, flock: Flock) -> list[str]:
        """Removes those that are damaged, and gives the rest."""
        listed = sorted(await flock.listed(self.site))
        return [snapshot for snapshot in listed if await self._is_sound(flock, snapshot)]

    async def _revive(self, flock: Flock) -> Guest | None:
        """Has it run from its own state, or else from a snapshot. With neither, it is removed."""
        if not (view := await flock.show()):
            return None
        # A schedule may prune its own at any time.
        sound = [name for name in await self._sort_snapshots(flock) if not name.startswith("auto")]
        if view["state"] == "copy" or not await self._take_present_state(flock):
            if not sound:
                await flock.destroy()
                return None
            snapshot = self.client.random.choice(sound)
            verb = ("promote", "--force") if view["state"] == "copy" else ("restore",)
            await self.client.succeed(*verb, flock.at(snapshot=snapshot), purpose="way back")
            flock.begin_timeline(flock.key(snapshot))
            await self._sort_snapshots(flock)
        guest = await flock.launch()
        guest.start(0.05)
        await guest.work(10)
        await guest.close()
        await guest.scan()
        while not (newest := await flock.snapshot()):
            await self.client.nap(0.2)
        await flock.export(self.site, newest)
        return guest

    async def _take_present_state(self, flock: Flock) -> bool:
        """A snapshot of it is either refused or named, or is whole and of one instant."""
        client, name = self.client, self.world.name("recovered")
        while not (await client.answer("snapshot", flock.at(snapshot=name))).ok:
            named, problems = await self._status()
            if flock.name in named:
                if f"{flock.name} was being written" in problems:
                    await client.answer("launch", flock.at(), "--disks-only", purpose="mixed")
                    await client.answer("copy", flock.at(), other(self.site), purpose="mixed")
                return False
            await client.nap(0.3)
        if not await self._is_sound(flock, name):
            return False
        self.history.add(Recovered(flock.key(name), *self.backed_up, now()))
        flock.begin_timeline(flock.key(name))
        return True
