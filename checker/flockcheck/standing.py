"""Two more customers: one whose flock is copied on a schedule, and one whose guest moves live."""

import asyncio
import contextlib
import shutil
from pathlib import Path
from typing import BinaryIO

from .client import Client
from .cluster import Cluster, shell
from .flock import Flock, other
from .history import SITES, Console, Cut, now
from .workload import make_disks

_KEPT = 3
# The newest complete copy, and the one that is being sent, stay whatever the rule says.
_SPARED = 2
# A snapshot is dated by the site, a little before or after its cut.
_AGE_SLACK_SECONDS = 1
_COUNTER = Path(__file__).parents[1] / "machine/counter.s"


async def protected(client: Client, shared: range) -> None:
    """Each copy that `show` vouches for is a cut, and no older than `show` says."""
    flock = Flock(client, client.random.choice(SITES), "protected")
    await flock.load(make_disks(client, shared))
    schedule = ("--every", "3s", "--keep-last", str(_KEPT))
    await client.succeed("protect", flock.at(), other(flock.site), *schedule)
    while True:
        guest = await flock.launch()
        guest.start(0.1)
        try:
            for _ in range(2):
                await guest.work(10)
                await _read_next_copy(flock)
            # The schedule must prune its own snapshots, and no others.
            for site in SITES:
                client.doing = f"see {flock.at(site)} pruned"
                while len(await flock.listed(site) - {*flock.saved[site]}) > _KEPT + _SPARED:
                    await client.nap(0.3)
        finally:
            await guest.close()
        if client.world.calm.is_set():
            break
        snapshot = await flock.move_whole()
        for site in SITES:
            for name in await flock.listed(site):
                if name != snapshot and not name.startswith(("import", "auto")):
                    await flock.drop(site, name)
    await client.succeed("protect", flock.at(), "--off")
    await flock.destroy()


async def _read_next_copy(flock: Flock) -> None:
    client, standby, since = flock.client, other(flock.site), now()
    while True:
        asked = now()
        state = (await flock.show())["protection"]
        client.last_error = f"{flock.at()} has no new copy at {standby}: {state}"
        if state["site"] == standby and state["snapshot"] and asked - state["age_s"] > since:
            cut = asked - state["age_s"] - _AGE_SLACK_SECONDS
            flock.record(Cut(flock.key(state["snapshot"]), flock.timeline, cut, now()))
            if await flock.try_export(standby, state["snapshot"], purpose="scheduled"):
                return
        await client.nap(0.3)


class _Consoles:
    """Follows every console on every host, also once it has been renamed or deleted."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._files: dict[int, BinaryIO] = {}
        self.printed = 0

    def read(self) -> None:
        for host in self._cluster.nodes(role="host"):
            for path in host.data.glob("host/consoles/*.log"):
                with contextlib.suppress(FileNotFoundError):
                    if (inode := path.stat().st_ino) not in self._files:
                        self._files[inode] = path.open("rb")
        for inode, file in self._files.items():
            if text := file.read().decode(errors="replace"):
                self._cluster.history.add(Console(inode, now(), text))
                self.printed += text.count(";")

    async def follow(self) -> None:
        while True:
            self.read()
            await asyncio.sleep(0.2)


async def _import_counter(flock: Flock) -> None:
    folder = flock.client.world.folder / flock.name
    folder.mkdir()
    await shell(
        'cd "$1"; as --32 -o counter.o "$2"; '
        "ld -m elf_i386 -Ttext 0x7c00 -e 0x7c00 --oformat binary -o root.raw counter.o; "
        "truncate -s 1M root.raw",
        *(folder, _COUNTER),
    )
    (folder / "flock.toml").write_text(
        f'name = "{flock.name}"\n[[vm]]\nname = "vm"\nmemory = "64MiB"\n'
        'disks = [{ name = "root", image = "root.raw" }]\n'
    )
    await flock.client.succeed("import", str(folder / "flock.toml"), flock.site)
    shutil.rmtree(folder)


async def live(client: Client, cluster: Cluster) -> None:
    """A real guest moves to and fro with its memory. Some of its moves are cancelled."""
    flock, consoles = Flock(client, client.random.choice(SITES), "live"), _Consoles(cluster)
    await _import_counter(flock)
    while (await flock.show())["state"] != "running":
        await client.answer("launch", flock.at())
    following = asyncio.create_task(consoles.follow())
    while True:
        goal, client.doing = consoles.printed + 20, f"see {flock.at()} count"
        while consoles.printed < goal:
            await asyncio.sleep(0.2)
        if client.world.calm.is_set():
            break
        if job := await flock.send("move", "", "--live"):
            if client.random.random() < 0.3:
                await asyncio.sleep(client.random.uniform(0, 1))
                await client.answer("job", "cancel", job)
            await client.job(job)
            if (await flock.show())["state"] == "copy":
                flock.site = other(flock.site)
    following.cancel()
    await flock.destroy()
    consoles.read()
