"""Set pieces on a quiet cluster, where every byte that the link carries has one cause."""

import asyncio
import contextlib
import itertools

from . import chunks
from .client import Client
from .cluster import Cluster, Node
from .content import BLOCK, ZERO
from .faults import damage
from .flock import Flock, other
from .guest import Guest, Lane
from .history import SITES, Crossing, Json, Space, now
from .ordeals import whole_cycle
from .processes import Processes


async def once(client: Client, cluster: Cluster) -> None:
    """Two copies and an early clone want the same data at once. Then a third flock does."""
    site = client.random.choice(SITES)
    data = list(client.world.numbers(4096))
    total = len(data) * BLOCK
    first, second, late = (Flock(client, site, "once") for _ in range(3))
    older = await chunks.stored(cluster, site)
    snapshots = [
        await first.load({"a/root": data}),
        await second.load({"a/root": data[2048:], "b/root": data[:2048]}),
    ]
    wanted = chunks.without(await chunks.stored(cluster, site), older)
    snapshots.append(await late.load({"a/root": [0] * 37 + data}))
    rest = chunks.without(await chunks.stored(cluster, site), older | wanted)

    async def read_early() -> Flock:
        while not (clone := await first.clone(other(site), snapshots[0])):
            await asyncio.sleep(0.02)
        await (await clone.launch("the trial's copy")).scan()
        return clone

    async with chunks.counted(cluster, "wanted thrice", other(site), total, wanted):
        *_, clone = await asyncio.gather(
            first.copy(snapshots[0]), second.copy(snapshots[1]), read_early()
        )
    async with chunks.counted(cluster, "held at other offsets", other(site), total, rest):
        await late.copy(snapshots[2])

    guest = await clone.launch()
    guest.start(0.01)
    await guest.work(10)
    await client.answer("stop", clone.at(), "--timeout", "1s", purpose="in use")
    await guest.close()
    for flock in (clone, first, second, late):
        await flock.destroy()


async def resume(client: Client, cluster: Cluster) -> None:
    """Past half way, the link is cut and both whole sites restart."""
    site = client.random.choice(SITES)
    data = list(client.world.numbers(client.world.load.resumed_blocks))
    total = len(data) * BLOCK
    flock = Flock(client, site, "resume")
    # The disks of machines cannot be read from here, so there the job's own figure must do.
    can_count = isinstance(cluster, Processes)
    older = await chunks.stored(cluster, site) if can_count else {}
    snapshot = await flock.load({"a/root": data})
    wanted = chunks.without(await chunks.stored(cluster, site), older) if can_count else {}
    # So that a slow checker still cuts the link part way.
    await client.succeed("link", "cap", site, other(site), "40mbit")
    before = await cluster.link_bytes()
    while not (job := await flock.send("copy", snapshot)):
        await asyncio.sleep(0.5)
    while await cluster.link_bytes() - before < total * 0.6:
        await asyncio.sleep(0.02)
    await cluster.cut_link()
    await client.succeed("link", "cap", site, other(site), "off")
    await client.nap(1.5)
    remaining = (await client.succeed("job", "show", job))["bytes_remaining"]
    async with cluster.fault("restart both sites", ""):
        async with cluster.killed(cluster.nodes()):
            held = await chunks.stored(cluster, other(site)) if can_count else {}
            await cluster.heal_link()
            await asyncio.sleep(0.5)
            first = chunks.Reading(now(), await cluster.link_bytes())
        for place in SITES:
            await client.healthy(place)
    if can_count:
        # A site confirms a chunk at its second copy.
        lacking = chunks.without(wanted, held, copies=2)
        async with chunks.counted(cluster, "resumed", other(site), total, lacking, first):
            await flock.arrive(job)
    else:
        await flock.arrive(job)
        carried = await cluster.link_bytes() - first.link_bytes
        client.world.history.add(Crossing("resumed", total, remaining, carried))
    await flock.export(other(site), snapshot)
    await flock.destroy()


async def rot(client: Client, cluster: Cluster) -> None:
    """Three nodes in turn have most of their packs spoilt. Unrepaired, that loses chunks."""
    site = client.random.choice(SITES)
    flock = Flock(client, site, "rot")
    snapshot = await flock.load({"a/root": list(client.world.numbers(1500))})
    await client.healthy(site)
    for node in client.random.sample(cluster.nodes(site, "storage"), 3):
        async with cluster.fault("rot", site):
            await cluster.kill([node])
            await cluster.start(node, damage("store/packs/*", 0.01, 0.99))
            await client.healthy(site)
        await flock.export(site, snapshot)
        await client.succeed("verify", flock.at(site, snapshot))
        await client.healthy(site)
        await client.succeed("verify", flock.at(site, snapshot), purpose="repaired")
    await flock.destroy()


async def cuts(client: Client, cluster: Cluster) -> None:
    """Hosts stutter, so that each hears of a cut at another time, with writes in between."""
    site = client.random.choice(SITES)
    flock = Flock(client, site, "cuts")
    await flock.load({f"vm{number}/root": [ZERO] * 400 for number in range(4)})
    guest = await flock.launch()
    for _ in range(6):
        guest.start_chain(0.02)

    async def stutter() -> None:
        while True:
            with cluster.paused(client.random.choice(cluster.nodes(site, "host"))):
                await asyncio.sleep(client.random.uniform(0.01, 0.04))
            await asyncio.sleep(0.002)

    stuttering = asyncio.create_task(stutter())
    snapshots = [await flock.snapshot() for _ in range(30)]
    stuttering.cancel()
    await guest.close()
    for snapshot in filter(None, snapshots):
        await flock.export(site, snapshot)
    await flock.destroy()


async def staggered_cuts(client: Client, cluster: Cluster) -> None:
    """One of two hosts is always frozen, in turn, so no message of a cut reaches both at once.

    Late in each turn, writers write to the host that runs and then to the frozen one. If a cut let
    the first write through, the second is waiting beside the cut's message when its host wakes.
    """
    site = client.random.choice(SITES)
    flock = Flock(client, site, "staggered")
    await flock.load({f"vm{number}/root": [ZERO] * 400 for number in range(4)})
    guest = await flock.launch()
    disk_on = {vm["host"]: f"{vm['name']}/root" for vm in (await flock.show())["vms"]}
    one, two, *_ = (node for node in cluster.nodes(site) if node.name in disk_on)
    idle = [Lane(guest) for _ in range(24)]
    writing: set[asyncio.Task[None]] = set()

    async def write(lane: Lane, *hosts: Node) -> None:
        for host in hosts:
            block = client.random.randrange(400)
            await lane.write(disk_on[host.name], block, client.world.numbers(), "plain")
        idle.append(lane)

    async def take_turns() -> None:
        with contextlib.ExitStack() as thaw:
            for running, frozen in itertools.cycle(((one, two), (two, one))):
                with thaw.pop_all():
                    thaw.enter_context(cluster.paused(frozen))
                for _ in range(3):
                    await asyncio.sleep(0.015)
                    for _ in range(min(len(idle), 8)):
                        writing.add(asyncio.create_task(write(idle.pop(), running, frozen)))
                await asyncio.sleep(0.015)

    turns = asyncio.create_task(take_turns())
    snapshots: list[str] = []
    while len(snapshots) < 20:
        snapshots += filter(None, [await flock.snapshot()])
    turns.cancel()
    await asyncio.gather(*writing)
    for lane in idle:
        lane.close()
    for snapshot in snapshots:
        await flock.export(site, snapshot)
    await flock.destroy()


async def _at_work(client: Client, flock: Flock, writes: int) -> tuple[Guest, str]:
    """Makes the flock, and returns its guest after that many writes, with the name of its host."""
    await flock.load({"a/root": list(client.world.numbers(300))})
    guest = await flock.launch()
    guest.start(0.01)
    await guest.work(writes)
    return guest, (await flock.show())["vms"][0]["host"]


async def forgotten_guest(client: Client, cluster: Cluster) -> None:
    """A guest is forced off while its agent is dead, and dials on through the next launch."""
    site = client.random.choice(SITES)
    flock = Flock(client, site, "forgotten")
    old, name = await _at_work(client, flock, 20)
    async with cluster.killed([node for node in cluster.nodes(site) if node.name == name]):
        await client.succeed("stop", flock.at(), "--force")
        await old.fenced()
    await client.healthy(site)
    new = await flock.launch()
    new.start(0.01)
    await new.work(100)
    await old.close()
    await new.scan()
    await new.close()
    await flock.destroy()


async def frozen_host(client: Client, cluster: Cluster) -> None:
    """A host freezes under its writers, its VMs start on another, and then it wakes."""
    site = client.random.choice(SITES)
    flock = Flock(client, site, "frozen")
    old, name = await _at_work(client, flock, 50)
    with cluster.paused(next(node for node in cluster.nodes(site) if node.name == name)):
        await client.succeed("stop", flock.at(), "--force")
        old.note_fenced()
        # Until then, a launch would go back to the frozen host.
        while any(n["up"] for n in await _members(client, site) if n["name"] == name):
            await client.nap(0.2)
        new = await flock.launch()
        new.start(0.01)
        await new.work(50)
    await client.healthy(site)
    await new.work(200)
    await old.close()
    await new.scan()
    if snapshot := await flock.snapshot():
        await flock.export(site, snapshot)
    await new.close()
    await flock.destroy()


async def _members(client: Client, site: str) -> list[Json]:
    return list((await client.succeed("node", "ls", site))["nodes"])


async def lost_catalog(client: Client, cluster: Cluster) -> None:
    """Most voters lose their catalogs. The backup's snapshots survive, and the later ones go."""
    site = client.random.choice(SITES)
    backup = client.world.folder / f"{site}-backup.json"
    kept, later = Flock(client, site, "kept"), Flock(client, site, "later")
    data = list(client.world.numbers(1500))
    snapshot = await kept.load({"a/root": data[:1000]})
    await client.succeed("site", "backup", site, str(backup))
    await later.load({"a/root": data[500:]})
    voters = cluster.nodes(site, "catalog")
    async with cluster.fault("lose the catalog", site):
        async with cluster.killed(voters[:1]):
            async with cluster.killed(voters[1:]):
                for node in voters:
                    (node.data / "catalog/catalog.redb").unlink()
            folder = voters[0].data.with_name("node")
            await client.succeed("site", "restore", str(backup), "--dir", str(folder), "--force")
        await client.healthy(site)
    for _ in range(3):
        await client.succeed("gc", site)
    await kept.show()
    await kept.export(site, snapshot)
    await (await kept.launch()).scan()
    await kept.destroy()


async def empty_stores(client: Client, cluster: Cluster) -> None:
    """Every node returns with no chunks. Unasked, the site mends one flock and names the other."""
    site = client.random.choice(SITES)
    copied, alone, twin = (Flock(client, site, "emptied") for _ in range(3))
    data = list(client.world.numbers(1000))
    mended, lost = await copied.load({"a/root": data[:500]}), await alone.load({"a/root": data})
    await copied.copy(mended)
    async with cluster.fault("empty the stores", site):
        async with cluster.killed(cluster.nodes(site, "storage"), "rm -r store"):
            pass
        await alone.await_damaged(lost)
        await copied.export(site, mended)
        twin_snapshot = await twin.load({"a/root": data})
        await client.healthy(site)
    for flock, snapshot in ((twin, twin_snapshot), (alone, lost), (copied, mended)):
        await client.succeed("verify", flock.at(site, snapshot))
        await flock.export(site, snapshot)
        await flock.destroy()


async def _holdings(client: Client, site: str) -> list[int]:
    await client.healthy(site)
    nodes = await _members(client, site)
    return [sum(node[figure] for node in nodes) for figure in ("chunks", "stored_bytes")]


async def space(client: Client, cluster: Cluster) -> None:
    """What is deleted beside data that stays is freed to the byte, in as many cycles as promised.

    Nobody else collects meanwhile, and every cycle counts, whatever it says of itself.
    """
    assert isinstance(cluster, Processes)
    site, data = client.random.choice(SITES), list(client.world.numbers(1500))
    kept, twin = Flock(client, site, "kept"), Flock(client, site, "twin")

    async def collect(cycles: int) -> list[int]:
        for _ in range(cycles):
            await client.succeed("gc", site)
        return await _holdings(client, site)

    async with client.world.collecting[site]:
        snapshot = await kept.load({"a/root": data[:1000]})
        before = await collect(3)
        await twin.load({"a/root": data[500:]})
        await client.healthy(site)
        await twin.destroy()
        client.world.history.add(Space("deleted", site, before, await collect(2)))

        fillers: list[Flock] = []
        async with cluster.shrunk(site, room=4 << 20):
            while not fillers or fillers[-1].saved[site]:
                fillers.append(Flock(client, site, "filler"))
                await fillers[-1].load({"a/root": list(client.world.numbers(512))}, unless="full")
            await cluster.restart_storage(site)
            await whole_cycle(client, site)
            for filler in fillers:
                await filler.destroy()
            client.world.history.add(Space("full and restarted", site, before, await collect(3)))
    await kept.export(site, snapshot)
    await kept.destroy()


ALL = (
    *(once, resume, space, cuts, staggered_cuts, rot, empty_stores),
    *(forgotten_guest, frozen_host, lost_catalog),
)
