"""What a user does with one flock. Nothing here judges an answer: it only records it."""

import asyncio
import shutil

from .client import Client
from .content import BLOCK, decode, encode, pack
from .guest import Guest
from .history import SITES, Cut, Dropped, Export, Image, Json, Saved, Timeline, now

Disks = dict[str, list[int]]


def other(site: str) -> str:
    return SITES[1 - SITES.index(site)]


class Flock:
    def __init__(self, client: Client, site: str, stem: str) -> None:
        self.client, self.site = client, site
        self.name = client.world.name(stem)
        self.record = client.world.history.add
        self.timeline = 0
        # The snapshots that each site has confirmed, oldest first.
        self.saved: dict[str, list[str]] = {site: [] for site in SITES}

    def at(self, site: str = "", snapshot: str = "") -> str:
        return f"{site or self.site}:{self.name}" + (f"@{snapshot}" if snapshot else "")

    def key(self, snapshot: str) -> str:
        return f"{self.name}@{snapshot}"

    def begin_timeline(self, base: str) -> None:
        self.timeline = self.client.world.numbers()[0]
        self.record(Timeline(self.timeline, base, self.name, now()))

    def note_saved(self, site: str, snapshot: str) -> None:
        if snapshot not in self.saved[site]:
            self.saved[site].append(snapshot)
            self.record(Saved(self.key(snapshot), site, now()))

    def note_cut(self, snapshot: str, begin: float) -> None:
        self.record(Cut(self.key(snapshot), self.timeline, begin, now()))

    async def load(self, disks: Disks, unless: str = "") -> str:
        """Imports the disks, as a new flock or as an update of this stopped one.

        Gives no snapshot if that is refused with the code `unless`.
        """
        snapshot = self.client.world.name("import")
        folder = self.client.world.folder / snapshot
        folder.mkdir()
        vms: dict[str, list[str]] = {}
        for number, (disk, values) in enumerate(disks.items()):
            with (folder / f"{number}.raw").open("wb") as file:
                file.writelines(map(encode, values))
            vm, name = disk.split("/")
            vms.setdefault(vm, []).append(f'{{ name = "{name}", image = "{number}.raw" }}')
        tables = (f'[[vm]]\nname = "{vm}"\ndisks = [{", ".join(d)}]\n' for vm, d in vms.items())
        (folder / "flock.toml").write_text(f'name = "{self.name}"\n' + "".join(tables))
        self.record(Image(self.key(snapshot), {disk: pack(v) for disk, v in disks.items()}))
        flags = ["--snapshot", snapshot] + (["--update"] if self.timeline else [])
        command = ("import", str(folder / "flock.toml"), self.site, *flags)
        while not (call := await self.client.answer(*command)).ok:
            if call.reply.get("code") == unless:
                break
            await asyncio.sleep(0.5)
        shutil.rmtree(folder)
        if not call.ok:
            return ""
        self.note_saved(self.site, snapshot)
        self.begin_timeline(self.key(snapshot))
        return snapshot

    async def export(self, site: str, snapshot: str) -> None:
        while not await self.try_export(site, snapshot):
            await asyncio.sleep(0.5)

    async def try_export(self, site: str, snapshot: str, purpose: str = "") -> bool:
        folder = self.client.world.folder / self.client.world.name("export")
        command = ("export", self.at(site, snapshot), str(folder), "--force")
        if not (await self.client.answer(*command, purpose=purpose)).ok:
            shutil.rmtree(folder, ignore_errors=True)
            return False
        content = {}
        for path in folder.glob("*/*.raw"):
            values: list[int] = []
            with path.open("rb") as file:
                while piece := file.read(64 * BLOCK):
                    values += decode(piece)
                    await asyncio.sleep(0)
            content[f"{path.parent.name}/{path.stem}"] = pack(values)
        self.record(Export(self.key(snapshot), site, now(), content))
        shutil.rmtree(folder)
        return True

    async def snapshot(self) -> str | None:
        name, begin = self.client.world.name("snap"), now()
        if not (await self.client.answer("snapshot", self.at(snapshot=name))).ok:
            return None
        self.note_cut(name, begin)
        self.note_saved(self.site, name)
        return name

    async def restore(self, snapshot: str) -> None:
        begin = now()
        reply = await self.client.succeed("restore", self.at(snapshot=snapshot))
        if replaced := reply["saved_as"]:
            # If nothing was written since a snapshot, the site may name that one.
            self.note_cut(replaced, begin)
            self.note_saved(self.site, replaced)
            await self.export(self.site, replaced)
        self.begin_timeline(self.key(snapshot))

    async def send(self, verb: str, snapshot: str = "", *flags: str) -> str | None:
        """Queues a copy or a move, and gives its job."""
        source, destination = self.at(snapshot=snapshot), other(self.site)
        call = await self.client.answer(verb, source, destination, "--detach", *flags)
        return str(call.reply["job"]) if call.ok else None

    async def arrive(self, job: str) -> Json:
        view = await self.client.job(job)
        # A restored source cannot say how a move ended, but its destination says what has arrived.
        is_whole = view["state"] == "unknown" and view["launched"] and view["bytes_remaining"] == 0
        if view["state"] == "done" or is_whole:
            self.note_saved(view["to"], view["snapshot"])
        return view

    async def copy(self, snapshot: str) -> Json:
        while True:
            job = await self.send("copy", snapshot)
            if job and (view := await self.arrive(job))["state"] == "done":
                return view
            await asyncio.sleep(0.5)

    async def move_whole(self) -> str:
        """Tries until a move is done, and gives its snapshot."""
        while True:
            begin = now()
            job = await self.send("move", "", "--disks-only", "--force", "--when", "complete")
            if job and (view := await self.arrive(job))["launched"]:
                self.site = other(self.site)
                self.note_cut(view["snapshot"], begin)
                return str(view["snapshot"])
            await self.client.nap(0.5)

    async def clone(self, site: str, snapshot: str) -> "Flock | None":
        clone = Flock(self.client, site, "clone")
        flags = ("--as", clone.name, "--disks-only")
        if (await self.client.answer("launch", self.at(site, snapshot), *flags)).ok:
            clone.begin_timeline(self.key(snapshot))
            return clone
        await clone.destroy()
        return None

    async def show(self, site: str = "", purpose: str = "") -> Json:
        """The flock as one site sees it, or nothing if that site does not know it."""
        while True:
            call = await self.client.answer("show", self.at(site), purpose=purpose)
            if call.ok or call.reply.get("code") == "not_found":
                return call.reply if call.ok else {}
            await asyncio.sleep(0.5)

    async def listed(self, site: str, purpose: str = "") -> set[str]:
        view = await self.show(site, purpose)
        return {snapshot["name"] for snapshot in view.get("snapshots", [])}

    async def await_damaged(self, snapshot: str) -> None:
        """Until `status` names the snapshot. Meanwhile it must not say `healthy`."""
        while True:
            status = await self.client.succeed("status", self.site, purpose="damaged")
            if any(name.endswith(self.key(snapshot)) for name in status.get("damaged", ())):
                return
            self.client.last_error = f"{self.key(snapshot)} is not named in {status['problems']}"
            await self.client.nap(0.2)

    async def launch(self, job: str = "") -> Guest:
        """Has the disks served where the flock lives, unless they are already."""
        while True:
            view = await self.show()
            uris = [disk["nbd_uri"] for vm in view.get("vms", []) for disk in vm["disks"]]
            if view.get("state") in ("running", "unknown") and all(uris):
                return Guest(self.client, view, self.site, self.timeline, job)
            if not (await self.client.answer("launch", self.at(), "--disks-only")).ok:
                await asyncio.sleep(0.5)

    async def drop(self, site: str, snapshot: str) -> None:
        self._forget(site, snapshot)
        await self.client.answer("rm", self.at(site, snapshot), "--yes")

    async def remove(self, site: str) -> None:
        for snapshot in list(self.saved[site]):
            self._forget(site, snapshot)
        await self.client.answer("rm", self.at(site), "--yes")

    async def destroy(self) -> None:
        for site in (self.site, other(self.site)):
            while view := await self.show(site):
                if view["state"] in ("running", "unknown"):
                    await self.client.answer("stop", self.at(site), "--force")
                await self.remove(site)
                await asyncio.sleep(0.05)

    def _forget(self, site: str, snapshot: str) -> None:
        if snapshot in self.saved[site]:
            self.saved[site].remove(snapshot)
        self.record(Dropped(self.key(snapshot), site, now()))
