"""Faults that leave one node half working, which must be no worse than its death.

Each lasts until the site has done a round of ordinary work in spite of it.
"""

import asyncio
import contextlib
from collections.abc import Callable

from .client import Client
from .cluster import Node
from .flock import Flock, other
from .history import Fault
from .walled import Walled

# From less than a node takes to be counted as down, to well over that.
_SECONDS = (1, 20)

# The nodes that a fault strikes, and the fault itself.
Struck = tuple[list[Node], contextlib.AbstractAsyncContextManager[None]]


def _one_and_rest(client: Client, cluster: Walled, host: Node) -> tuple[Node, list[Node]]:
    one = client.random.choice([node for node in cluster.nodes(host.site) if node != host])
    return one, [node for node in cluster.nodes(host.site) if node != one]


def _cut_inward(client: Client, cluster: Walled, host: Node) -> Struck:
    one, rest = _one_and_rest(client, cluster, host)
    return [one], cluster.barring(host.site, [(node, one) for node in rest])


def _cut_outward(client: Client, cluster: Walled, host: Node) -> Struck:
    one, rest = _one_and_rest(client, cluster, host)
    return [one], cluster.barring(host.site, [(one, node) for node in rest])


def _cut_a_pair(client: Client, cluster: Walled, host: Node) -> Struck:
    one = client.random.choice(cluster.nodes(host.site, "storage"))
    two = client.random.choice([node for node in cluster.nodes(host.site) if node != one])
    return [one, two], cluster.barring(host.site, [(one, two), (two, one)])


def _stall_a_disk(client: Client, cluster: Walled, host: Node) -> Struck:
    one = client.random.choice(cluster.nodes(host.site, "storage"))
    return [one], cluster.stalled(one)


# Each is given the host of the flock that must work on.
ALL: dict[str, Callable[[Client, Walled, Node], Struck]] = {
    "cut inward": _cut_inward,
    "cut outward": _cut_outward,
    "cut a pair": _cut_a_pair,
    "stall a disk": _stall_a_disk,
}


async def endure(client: Client, cluster: Walled, fault: Fault) -> None:
    site = fault.site
    flock, visitor = Flock(client, site, "enduring"), Flock(client, other(site), "visitor")
    await flock.load({"a/root": list(client.world.numbers(300))})
    guest = await flock.launch()
    guest.start(0.02)
    name = (await flock.show())["vms"][0]["host"]
    host = next(node for node in cluster.nodes(site) if node.name == name)
    struck, harm = ALL[fault.kind](client, cluster, host)
    fault.node = " ".join(node.name for node in struck)
    newcomer = Flock(client, site, "newcomer")

    async def work() -> None:
        await guest.work(30)
        while not (snapshot := await flock.snapshot()):
            await client.nap(0.2)
        await flock.export(site, snapshot)
        await flock.copy(snapshot)
        for new in (newcomer, visitor):
            snapshot = await new.load({"a/root": list(client.world.numbers(300))})
        await visitor.copy(snapshot)
        await visitor.export(site, snapshot)

    async with harm:
        await asyncio.gather(work(), asyncio.sleep(client.random.uniform(*_SECONDS)))
    await guest.scan()
    await guest.close()
    for made in (flock, newcomer, visitor):
        await made.destroy()
