"""The faults, dealt to each site one at a time, and to the link."""

import asyncio
import contextlib
import itertools

from . import halfway, ordeals
from .client import Client
from .cluster import Cluster, Node, delete, shell
from .history import SITES, Fault, now
from .machines import Machines
from .processes import Processes
from .walled import Walled

LINK_FAULTS = ("cut both ways", "cut one way")
_COMMON_FAULTS = (
    *("kill", "kill two", "roll back", "kill host", "restart site in a drain"),
    *("restart site", "restart storage", "restart both sites"),
)
# These would be no harsher on machines, where time is short.
_PROCESS_FAULTS = ("pause", "pause host", "wipe", "damage", "drain", "lose")
_MACHINE_FAULTS = ("isolate", "deafen", "split", "jump clocks", "crash and restart site")
# The manual gives a silent voter's seat away after 60 s.
_VOTER_SILENCE_SECONDS = 70
# Past each of the manual's periods but the week for which request ids are kept.
_CLOCK_JUMPS = (-2 * 86400, -7200, -20, 0, 20, 900, 7200, 2 * 86400)
_FAULTS_PER_OLD_COPY = 6


def kinds(machines: bool, seconds: float) -> list[str]:
    if machines:
        return [*_COMMON_FAULTS, *_MACHINE_FAULTS]
    slow = ["outlast a voter"] if seconds >= 4 * _VOTER_SILENCE_SECONDS else []
    return [*_COMMON_FAULTS, *_PROCESS_FAULTS, *ordeals.ALL, *slow]


def damage(files: str, start: float, share: float) -> str:
    """A script that overwrites that share of each file, and at least 64 bytes, with noise."""
    return (
        f'for f in {files}; do [ -f "$f" ] && [ -s "$f" ] || continue;'
        'n=$(($(stat -c %s "$f") / 64));'
        f"head -c $((64 + n * {share * 1000:.0f} / 1000 * 64)) /dev/urandom |"
        f'dd of="$f" bs=64 conv=notrunc seek=$((n * {start * 1000:.0f} / 1000)) 2> /dev/null; done'
    )


async def _rest(client: Client, least: float, most: float) -> None:
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(client.world.calm.wait(), client.random.uniform(least, most))


async def _await_transfer(client: Client) -> None:
    """Faults are worth most while a job is under way."""
    for _ in range(40):
        if not client.world.transfers:
            await _rest(client, 0.05, 0.05)


async def _await_actions(client: Client) -> None:
    world = client.world
    goal = world.actions_done + world.load.actions_between_faults
    while world.actions_done < goal and not world.calm.is_set():
        await asyncio.sleep(0.1)


class Deck:
    """Both sites draw from it, so every kind of fault is dealt before any comes again."""

    def __init__(self, client: Client, kinds: list[str]) -> None:
        self.kinds, self.cards = kinds, client.deal(kinds)
        self.busy = {site: asyncio.Lock() for site in SITES}
        # Kinds that have been dealt and have met no write. They need not wait for the next round.
        self.owed: list[str] = []

    def draw(self) -> str:
        return self.owed.pop() if self.owed else next(self.cards)


class Saboteur:
    """Breaks one site, and lets it heal between two faults."""

    _copied: Node

    def __init__(self, client: Client, cluster: Cluster, site: str) -> None:
        self.client, self.cluster, self.site = client, cluster, site
        self.random = client.random
        self._old_copy = client.world.folder / f"{site}-old-data"

    async def run(self, deck: Deck) -> None:
        for dealt in itertools.count():
            kind = deck.draw()
            sites = SITES if kind == "restart both sites" else (self.site,)
            async with contextlib.AsyncExitStack() as turn:
                for site in sites:
                    await turn.enter_async_context(deck.busy[site])
                stale = dealt % _FAULTS_PER_OLD_COPY == 0 and kind != "roll back"
                if "roll back" in deck.kinds and (
                    stale or not self._old_copy.exists() or self._copied.gone
                ):
                    await self._copy_a_disk()
                await _await_actions(self.client)
                await _rest(self.client, 0.5, 2 * self.client.world.load.slowness)
                await _await_transfer(self.client)
                if self.client.world.calm.is_set():
                    return
                async with self.cluster.fault(kind, "" if len(sites) > 1 else self.site) as fault:
                    await self._inject(fault)
                    for site in sites:
                        await self.client.healthy(site)

    async def _inject(self, fault: Fault) -> None:
        cluster, kind = self.cluster, fault.kind
        if kind in _MACHINE_FAULTS:
            assert isinstance(cluster, Machines)
            await self._inject_in_machines(cluster, fault)
        elif kind in ordeals.ALL:
            assert isinstance(cluster, Processes)
            await ordeals.ALL[kind](self.client, cluster, self.site)
        elif kind in halfway.ALL:
            assert isinstance(cluster, Walled)
            await halfway.endure(self.client, cluster, fault)
        elif kind in ("drain", "lose", "outlast a voter", "restart site in a drain"):
            await self._replace_a_node(fault)
        elif kind.startswith("restart"):
            role = "storage" if kind == "restart storage" else ""
            async with cluster.killed(cluster.nodes(fault.site, role)):
                await _rest(self.client, 0, 3)
        elif kind == "kill two":
            two = self.random.sample(cluster.nodes(self.site, "storage"), 2)
            fault.node = " ".join(node.name for node in two)
            async with cluster.killed(two):
                await _rest(self.client, 0, 3)
        elif kind.startswith("pause"):
            with cluster.paused(self._choose(fault, "host" if "host" in kind else "storage")):
                await _rest(self.client, 1, 7)
        else:
            await self._kill_one(fault)

    async def _kill_one(self, fault: Fault) -> None:
        kind, first = fault.kind, ""
        node = self._choose(fault, "host" if kind == "kill host" else "storage")
        if kind == "roll back":
            node, fault.node = self._copied, self._copied.name
        if kind == "damage":
            files = "store/packs/* store/marks/* journal/* journal/*/* catalog/catalog.redb"
            first = damage(files, self.random.uniform(0, 0.9), self.random.choice((0, 0.05)))
            first += self.random.choice(("", "; rm -rf store/index"))
        async with self.cluster.killed([node], first):
            if kind == "wipe" or (kind == "kill host" and self.random.random() < 0.5):
                await self.cluster.wipe(node)
                if kind == "kill host":
                    self.cluster.history.add(Fault("lose host", self.site, node.name, now(), now()))
            if kind == "roll back":
                delete(node.data)
                self._old_copy.rename(node.data)
            await _rest(self.client, 0, 3)

    async def _replace_a_node(self, fault: Fault) -> None:
        """One joins and another leaves, while data is still moving to the first."""
        cluster, site = self.cluster, self.site
        leaver = self.random.choice(
            [node for node in cluster.nodes(site, "storage") if "link" not in node.roles]
        )
        fault.node = leaver.name
        await cluster.join(site)
        await _rest(self.client, 0, 3)
        if fault.kind == "outlast a voter":
            await self.client.healthy(site)
            async with cluster.killed([self._choose(fault, "link")]):
                await _rest(self.client, _VOTER_SILENCE_SECONDS, _VOTER_SILENCE_SECONDS)
            await self.client.healthy(site)
        if fault.kind == "restart site in a drain":
            await self.client.succeed("node", "drain", site, leaver.name)
            await _rest(self.client, 0, 3)
            await self._restart_site()
        if fault.kind == "lose":
            await cluster.kill([leaver])
            await self._remove(leaver, "--force")
        else:
            await self.client.succeed("node", "drain", site, leaver.name, "--wait")
            await self._remove(leaver)
            await cluster.kill([leaver])
        delete(leaver.data)

    async def _restart_site(self) -> None:
        async with self.cluster.fault("restart site", self.site) as restart:
            await self._inject(restart)
            await self.client.healthy(self.site)

    async def _remove(self, node: Node, *flags: str) -> None:
        node.gone = True
        while True:
            call = await self.client.answer("node", "remove", self.site, node.name, *flags)
            if call.ok or call.reply.get("code") == "not_found":
                return
            await asyncio.sleep(0.5)

    async def _inject_in_machines(self, cluster: Machines, fault: Fault) -> None:
        nodes = cluster.nodes(self.site)
        if fault.kind == "jump clocks":
            for _ in range(3):
                jumps = (cluster.set_clock(n, self.random.choice(_CLOCK_JUMPS)) for n in nodes)
                await asyncio.gather(*jumps)
                await _rest(self.client, 2, 6)
            await asyncio.gather(*(cluster.set_clock(node, 0) for node in nodes))
        elif fault.kind == "crash and restart site":
            # A restarted node finds its unsynced writes still there, and must not vouch for them.
            await asyncio.gather(*map(cluster.crash, nodes))
            await self.client.healthy(self.site)
            await _rest(self.client, 0, 3)
            await self._restart_site()
        else:
            few = self.random.sample(nodes, len(nodes) // 2)
            if fault.kind != "split":
                few = [self._choose(fault, "")]
            fault.node = " ".join(node.name for node in few)
            inward = [(a, b) for a in nodes for b in few if a not in few]
            outward = [(b, a) for a, b in inward]
            one_way = self.random.choice((inward, outward))
            pairs = one_way if fault.kind == "deafen" else inward + outward
            async with cluster.dropping(self.site, pairs):
                await _rest(self.client, 3, 15)

    def _choose(self, fault: Fault, role: str) -> Node:
        node = self.random.choice(self.cluster.nodes(self.site, role))
        fault.node = node.name
        return node

    async def _copy_a_disk(self) -> None:
        self._copied = self.random.choice(self.cluster.nodes(self.site, "storage"))
        delete(self._old_copy)
        with self.cluster.paused(self._copied):
            await asyncio.sleep(0.1)
            await shell('cp -a --sparse=always "$@"', self._copied.data, self._old_copy)


async def break_nodes(client: Client, cluster: Cluster, site: str, deck: Deck) -> None:
    await _rest(client, 1, 2)
    await Saboteur(client, cluster, site).run(deck)


async def break_link(client: Client, cluster: Cluster) -> None:
    while True:
        for deaf in client.random.sample(("", "", *SITES), 4):
            await _await_actions(client)
            await _rest(client, 6, 14)
            await _await_transfer(client)
            if client.world.calm.is_set():
                return
            async with cluster.fault(LINK_FAULTS[bool(deaf)], deaf):
                await cluster.cut_link(deaf)
                await _rest(client, 1, client.random.choice((3, 3, 15)))
                await cluster.heal_link()
