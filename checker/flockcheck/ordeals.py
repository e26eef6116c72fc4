"""Faults past one failed node. Each is dealt under the whole load, to a site that is healthy.

Each brings flocks of its own, so that what it destroys for good is nobody else's.
"""

import asyncio
import contextlib
import itertools

from . import spoil
from .client import Client
from .cluster import Node
from .content import BLOCK
from .flock import Flock, other
from .guest import Lane
from .history import Copies, Deleted, Io, Spoilt, now
from .processes import Processes

_DISK = "a/root"
_RECENT_REQUESTS = 600
_BALLAST_BLOCKS = 8192
_FILLER_BLOCKS = 2048


async def _flock(client: Client, site: str, stem: str, blocks: int) -> tuple[Flock, str, list[int]]:
    flock, data = Flock(client, site, stem), list(client.world.numbers(blocks))
    return flock, await flock.load({_DISK: data}), data


def _spoil(client: Client, site: str, copies: list[spoil.Copy], extent: str) -> None:
    for copy in copies:
        copy.spoil()
    if copies:
        what = f"{extent} copies in {copies[0].path.parent.name}"
        client.world.history.add(Spoilt(what, site, now()))


async def _rot(client: Client, cluster: Processes, flock: Flock, data: list[int]) -> None:
    """Spoils every copy of a few of the flock's chunks, at its site."""
    await client.healthy(flock.site)
    nodes, values = cluster.nodes(flock.site, "storage"), client.random.sample(data, 3)
    _spoil(
        client, flock.site, await asyncio.to_thread(spoil.find, nodes, spoil.PACKS, values), "all"
    )


async def _notice(client: Client, flock: Flock, snapshot: str) -> bool:
    """Lets the site find the loss, by a `verify` or by a mere read."""
    if client.random.random() < 0.5:
        call = await client.answer("verify", flock.at(snapshot=snapshot), purpose="finds loss")
        return bool(call.reply.get("missing"))
    return not await flock.try_export(flock.site, snapshot, purpose="finds loss")


async def lose_paired_chunks(client: Client, cluster: Processes, site: str) -> None:
    """The other site holds what is lost, so this one must mend itself unasked."""
    home = client.random.choice((site, other(site)))
    flock, snapshot, data = await _flock(client, home, "rotten", 600)
    await flock.copy(snapshot)
    flock.site = site
    await _rot(client, cluster, flock, data)
    await _notice(client, flock, snapshot)
    await flock.export(site, snapshot)
    await client.healthy(site)
    await client.succeed("verify", flock.at(site, snapshot))
    await flock.destroy()


async def lose_chunks(client: Client, cluster: Processes, site: str) -> None:
    """Nobody holds what is lost. Nothing may vouch for it, and importing it again mends it."""
    flock, snapshot, data = await _flock(client, site, "rotten", 600)
    await _rot(client, cluster, flock, data)
    if await _notice(client, flock, snapshot):
        await flock.await_damaged(snapshot)
    job = await flock.send("copy", snapshot)
    await client.nap(1)
    if job and (await client.succeed("job", "show", job))["state"] == "done":
        await client.answer("verify", flock.at(other(site), snapshot))
    twin = Flock(client, site, "twin")
    twin_snapshot = await twin.load({_DISK: data})
    await client.answer("verify", twin.at(site, twin_snapshot))
    await twin.export(site, twin_snapshot)
    await twin.destroy()
    await flock.export(site, snapshot)
    if job and (await flock.arrive(job))["state"] == "done":
        await flock.export(other(site), snapshot)
    await flock.destroy()


async def damage_journals(client: Client, cluster: Processes, site: str) -> None:
    """Under dead hosts, every copy of every journal is damaged, but each write survives in one."""
    flock, *_ = await _flock(client, site, "journal", 300)
    guest = await flock.launch()
    guest.start(0.01)
    await guest.work(30)
    storage = cluster.nodes(site, "storage")
    async with contextlib.AsyncExitStack() as outage:
        # A node that has restarted no longer knows where its copy should end.
        if client.random.random() < 0.5:
            await outage.enter_async_context(cluster.fault("restart site", site))
            await outage.enter_async_context(cluster.killed(cluster.nodes(site)))
        else:
            await outage.enter_async_context(cluster.killed(cluster.nodes(site, "host")))
        # One block of each write, since a write is the least that a journal checks.
        recent = client.world.history.all(Io)[-_RECENT_REQUESTS:]
        firsts = {io.values[0][0] for io in recent if io.op in ("write", "fua") and io.ok} - {0}
        copies = await asyncio.to_thread(spoil.find, storage, spoil.JOURNALS, firsts)
        _spoil(client, site, list(spoil.all_but_one(copies)), "some")
    await guest.work(10)
    await guest.scan()
    await guest.close()
    await flock.destroy()


async def lose_a_write(client: Client, cluster: Processes, site: str) -> None:
    """A flushed write is damaged in every copy. That is an error and shows, never a roll-back."""
    flock, snapshot, _ = await _flock(client, site, "journal", 300)
    guest, values = await flock.launch(), client.world.numbers(3)
    with contextlib.closing(Lane(guest)) as lane:
        for block, value in enumerate(values):
            while not await lane.write(_DISK, block, [value], "fua"):
                pass
        async with cluster.killed(cluster.nodes(site, "host")):
            storage, victim = cluster.nodes(site, "storage"), client.random.choice(values)
            copies = await asyncio.to_thread(spoil.find, storage, spoil.JOURNALS, [victim])
            _spoil(client, site, copies, "all")
        client.doing = f"read {flock.at()}, or see `status` say why not"
        while True:
            with contextlib.suppress(TimeoutError):
                # A fold may have come first.
                if await asyncio.wait_for(lane.read(_DISK, 0, len(values)), 2):
                    break
            lane.close()
            status = await client.succeed("status", site, purpose="lost write")
            if status["state"] == "at_risk" and "damaged" in str(status["problems"]):
                break
    await client.answer("stop", flock.at(), "--force")
    await client.succeed("restore", flock.at(snapshot=snapshot))
    flock.begin_timeline(flock.key(snapshot))
    await (await flock.launch()).scan()
    await flock.destroy()


async def two_down(client: Client, cluster: Processes, site: str) -> None:
    """Two storage nodes stay down until a flock has been written, cut, and moved out and in."""
    flock, *_ = await _flock(client, site, "steady", 600)
    guest = await flock.launch()
    await client.healthy(site)
    guest.start(0.01)
    pairs = itertools.permutations(cluster.nodes(site, "storage"), 2)
    # Most voters must stay up.
    voters = {node["name"] for node in await cluster.listed(site) if node["votes"]}
    two = client.random.choice(
        [list(p) for p in pairs if 2 * sum(n.name in voters for n in p) < len(voters)]
    )
    rest = [node for node in cluster.nodes(site, "storage") if node not in two]
    await client.succeed("node", "maintenance", site, two[0].name, "on")
    async with contextlib.AsyncExitStack() as outage:
        await outage.enter_async_context(cluster.killed(two[:1]))
        if client.random.random() < 0.5:
            await outage.enter_async_context(cluster.killed(two[1:]))
        else:
            outage.enter_context(cluster.paused(two[1]))
        await guest.work(50)
        while not (snapshot := await flock.snapshot()):
            await client.nap(0.2)
        await flock.export(site, snapshot)
        await guest.close()
        await flock.move_whole()
        guest, values = await flock.launch(), client.world.numbers(500)
        with contextlib.closing(Lane(guest)) as lane:
            while not await lane.write(_DISK, 0, values, "fua"):
                pass
        await flock.move_whole()
        await _count_copies(client, rest, values[::10])
        await (await flock.launch()).scan()
    await client.succeed("node", "maintenance", site, two[0].name, "off")
    await client.healthy(site)
    for name in flock.saved[site]:
        await client.succeed("verify", flock.at(site, name))
        await flock.export(site, name)
    await flock.destroy()


async def _count_copies(client: Client, nodes: list[Node], values: range) -> None:
    # Twice, since a copy may pass from a node that is searched late to one searched early.
    found = await asyncio.to_thread(spoil.find, nodes * 2, spoil.PACKS, values)
    least = min(len({copy.node for copy in found if copy.value == value}) for value in values)
    client.world.history.add(Copies(nodes[0].site, now(), least))


async def whole_cycle(client: Client, site: str) -> None:
    """The manual lets a restarted node sit cycles out, and a transfer put one off."""
    while True:
        cycle = await client.succeed("gc", site)
        warnings, blocker = str(cycle["warnings"]), cycle["blocked_by"] or ""
        put_off = "no cycle ran" in warnings and not blocker.startswith("import/")
        if not put_off and "did not sweep" not in warnings:
            return
        await client.nap(0.2)


async def fill(client: Client, cluster: Processes, site: str) -> None:
    """The site fills during a move to it, and restarts. A deletion must let the move finish."""
    ballast, *_ = await _flock(client, site, "ballast", _BALLAST_BLOCKS)
    mover, *_ = await _flock(client, other(site), "mover", _BALLAST_BLOCKS // 4)
    await mover.launch()
    fillers: list[Flock] = []
    async with cluster.shrunk(site, room=_BALLAST_BLOCKS * BLOCK // 2):
        # Slow enough that the site fills first, and until then the job keeps its hold.
        await client.succeed("link", "cap", site, other(site), "1mbit")
        begin = now()
        job = await mover.send("move", "", "--disks-only", "--force")
        while True:
            fillers.append(Flock(client, site, "filler"))
            filling = {_DISK: list(client.world.numbers(_FILLER_BLOCKS))}
            if not await fillers[-1].load(filling, unless="full"):
                break
        await cluster.restart_storage(site)
        deleted = now()
        await ballast.destroy()
        for _ in range(2):
            await whole_cycle(client, site)
        client.world.history.add(Deleted(site, deleted, now(), 2 * _BALLAST_BLOCKS * BLOCK))
        await client.succeed("link", "cap", site, other(site), "off")
        if job and (view := await mover.arrive(job))["launched"]:
            mover.site = site
            mover.note_cut(view["snapshot"], begin)
        await (await mover.launch()).scan()
        for flock in (mover, *fillers):
            await flock.destroy()


ALL = {
    "lose paired chunks": lose_paired_chunks,
    "lose chunks": lose_chunks,
    "damage journals": damage_journals,
    "lose a write": lose_a_write,
    "two down": two_down,
    "fill": fill,
}
