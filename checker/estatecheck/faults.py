"""The sites, with a file system and a firewall for each node, and their faults."""

import asyncio
import contextlib
import fcntl
import itertools
import os
import signal
import subprocess
import time
from collections.abc import AsyncIterator
from pathlib import Path

from flockcheck.client import Client
from flockcheck.cluster import Node, delete, shell
from flockcheck.history import SITES
from flockcheck.walled import Walled

from .estate import RESTART_AFTER_SECONDS, Estate, other
from .events import Fault

LOST_HOSTS = ("lose a host by a kill", "lose a host by a pause", "lose a host by a cut")
POWER_CUT = "cut the site's power"
STALL = "stall the catalog's disks"
KINDS = (
    *(STALL, "make a host stutter", "make a link node stutter"),
    *("kill a host briefly", "pause a host briefly", "cut a host off briefly"),
    *("kill a link node", "pause a link node", "cut a link node off", "kill two nodes"),
    *("wipe a node", "pause the catalog", "kill all storage", "kill the site"),
)
_AGAINST_STREAMS = (
    *("kill the site", "kill all storage", "kill a host briefly", "kill two nodes"),
    *("kill a host and wipe a node", "kill the site", POWER_CUT, STALL),
)
# A move or a stop that has the flock ends first.
_RESTART_SECONDS = 120
_EXT4_SHUTDOWN, _WITHOUT_LOG_FLUSH = 0x8004587D, 2

_MOUNT = 'mount -o loop,discard,noinit_itable "$2" "$1"'


def _disks(node: Node) -> dict[Path, Path]:
    """A storage node's file systems and their images, the outer one first."""
    home = node.data.parent
    return {node.data: home / "data.img", node.data / "catalog": home / "catalog.img"}


class Lab(Walled):
    def __init__(self, client: Client) -> None:
        super().__init__(client, 5, 3)
        self._size += ("--hosts", "3")

    async def up(self) -> None:
        await super().up()
        async with self.killed(self.nodes()):
            for node in self.nodes(role="storage"):
                make = 'truncate -s 1G "$2"; mkfs.ext4 -q -m0 -J size=8 -d "$1" "$2"'
                catalog = node.data / "catalog"
                await shell(f"{make}; {_MOUNT}", catalog, _disks(node)[catalog])
                await shell('mount -o remount,discard "$1"', node.data)
            # No guest boots, so a host need not try KVM at each start.
            for node in self.nodes(role="host"):
                await shell('echo "kvm = false" >> "$1"', node.data.with_name("node") / "node.toml")

    async def down(self) -> None:
        await super().down()
        for path in (*self.folder.glob("*/catalog.img"), *self.folder.glob("*/data")):
            delete(path)

    @contextlib.asynccontextmanager
    async def catalog_stalled(self, nodes: list[Node]) -> AsyncIterator[None]:
        """Journals go on, and no fold can commit. So hosts must slow their writers down."""
        try:
            for node in nodes:
                subprocess.run(["fsfreeze", "--freeze", node.data / "catalog"], check=True)
            yield
        finally:
            for node in nodes:
                subprocess.run(["fsfreeze", "--unfreeze", node.data / "catalog"], check=False)

    @contextlib.asynccontextmanager
    async def stuttering(self, node: Node) -> AsyncIterator[None]:
        """Too briefly to be passed over, so that a flock's disks are cut at different times."""

        async def stutter() -> None:
            while True:
                with self.paused(node):
                    await asyncio.sleep(self.client.random.uniform(0.02, 0.4))
                await asyncio.sleep(self.client.random.uniform(0.01, 0.1))

        task = asyncio.create_task(stutter())
        yield
        task.cancel()

    @contextlib.asynccontextmanager
    async def cut_off(self, node: Node) -> AsyncIterator[None]:
        rest = [it for it in self.nodes(node.site) if it is not node]
        async with self.barring(node.site, [p for it in rest for p in ((node, it), (it, node))]):
            yield

    @contextlib.asynccontextmanager
    async def frozen(self, nodes: list[Node]) -> AsyncIterator[None]:
        with contextlib.ExitStack() as stack:
            for node in nodes:
                stack.enter_context(self.paused(node))
            yield

    @contextlib.asynccontextmanager
    async def powerless(self, site: str) -> AsyncIterator[None]:
        """The storage nodes' file systems drop all that was not synced."""
        for node in self.nodes(site):
            self.signal(node, signal.SIGSTOP)
        await asyncio.sleep(0.05)
        disks = [it for node in self.nodes(site, "storage") for it in _disks(node).items()]
        for folder in [os.open(path, os.O_RDONLY) for path, _ in disks]:
            fcntl.ioctl(folder, _EXT4_SHUTDOWN, _WITHOUT_LOG_FLUSH.to_bytes(4, "little"))
            os.close(folder)
        async with self.killed(self.nodes(site)):
            for path, _ in reversed(disks):
                await shell('until umount "$1"; do sleep 0.2; done', path)
            for disk in disks:
                await shell(_MOUNT, *disk)
            yield

    @contextlib.asynccontextmanager
    async def wiped(self, node: Node, others: list[Node]) -> AsyncIterator[None]:
        async with self.killed([node, *others]):
            await shell('cd "$1"; find . -mindepth 1 ! -path ./catalog -delete', node.data)
            yield


async def rest(client: Client, least: float, most: float) -> None:
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(client.world.calm.wait(), client.random.uniform(least, most))


async def _await_restarts(estate: Estate, client: Client, host: Node) -> None:
    """Only the project that has turned restarts off may be left without a host."""
    manual = {flock.name for flock in estate.of("manual")}
    await asyncio.sleep(RESTART_AFTER_SECONDS + 2)
    deadline = time.time() + _RESTART_SECONDS
    while True:
        status = await client.succeed("status", host.site)
        left = {name.rpartition("/")[2] for name in status["hostless_flocks"]} - manual
        is_seen = any(host.name in problem for problem in status["problems"])
        if (is_seen and not left) or time.time() > deadline:
            break
        await asyncio.sleep(1)
    estate.expect("A1", is_seen and not left, f"{host.name} is lost, and has kept {left}")
    # The guests find their new hosts, and try the old one again.
    await asyncio.sleep(5)


async def _inject(estate: Estate, client: Client, lab: Lab, fault: Fault, brief: bool) -> None:
    kind, site = fault.kind, fault.site
    role = "host" if "host" in kind else "link" if "link" in kind else "storage"
    nodes = client.random.sample(lab.nodes(site, role), len(lab.nodes(site, role)))
    counts = {"kill two nodes": 2, "pause the catalog": 3, "kill all storage": 5, STALL: 5}
    nodes = lab.nodes(site) if "site" in kind else nodes[: counts.get(kind, 1)]
    fault.nodes = [node.name for node in nodes]
    harm: contextlib.AbstractAsyncContextManager[None]
    if kind == POWER_CUT:
        harm = lab.powerless(site)
    elif kind == STALL:
        harm = lab.catalog_stalled(nodes)
    elif "stutter" in kind:
        harm = lab.stuttering(nodes[0])
    elif "wipe" in kind:
        store = client.random.choice(lab.nodes(site, "storage")) if role == "host" else nodes[0]
        harm = lab.wiped(store, [it for it in nodes if it is not store])
    elif "cut" in kind:
        harm = lab.cut_off(nodes[0])
    else:
        harm = lab.frozen(nodes) if "pause" in kind else lab.killed(nodes)
    async with harm:
        if kind in LOST_HOSTS:
            await _await_restarts(estate, client, nodes[0])
        elif brief:
            await asyncio.sleep(client.random.uniform(0.1, 3))
        elif kind == STALL or "stutter" in kind:
            await asyncio.sleep(RESTART_AFTER_SECONDS + 2)
        elif "briefly" in kind:
            await asyncio.sleep(client.random.uniform(1, RESTART_AFTER_SECONDS / 2))
        else:
            await asyncio.sleep(client.random.choice((0.2, 2, 6, RESTART_AFTER_SECONDS + 6)))


async def break_nodes(estate: Estate, lab: Lab, site: str, brief: bool) -> None:
    """Brief faults leave most turns to waves, and so meet many. Long ones start with the worst."""
    client = estate.client(f"faults at {site}")
    lost = client.random.sample(LOST_HOSTS, 2)
    first = [STALL, lost[0], POWER_CUT, lost[1]] if site == "east" else [POWER_CUT, *lost]
    kinds = itertools.chain(first, client.deal([*KINDS, *LOST_HOSTS, POWER_CUT]))
    for kind in client.deal([*KINDS]) if brief else kinds:
        await rest(client, 3, 7)
        if estate.world.calm.is_set():
            return
        if kind not in LOST_HOSTS and client.random.random() < 0.5:
            # So that the fault meets a rehearsal that is making its clones.
            project = "plain" if site == "west" else "western"
            words = ("site", "rehearse", other(site), site, "--project", project, "--detach")
            await client.once(*words, purpose="rehearsal")
        async with estate.nodes[site]:
            fault = estate.record.add(Fault(kind, site, [], time.time(), float("inf")))
            await _inject(estate, client, lab, fault, brief)
            fault.end = time.time()
            await client.healthy(site)
        estate.expect("S22", True, f"{site} is healthy after: {kind}")


async def break_streams(estate: Estate, lab: Lab) -> None:
    """Strikes while nodes hold unsynced entries, behind others that they have dropped."""
    client, site = estate.client("faults among streams"), "east"

    def has_parts() -> bool:
        with contextlib.suppress(OSError):
            for node in lab.nodes(site, "storage"):
                kinds = {it.suffix == ".dropped" for it in node.data.glob("journal/*.parts/*")}
                if len(kinds) == 2:
                    return True
        return False

    for kind in client.deal([*_AGAINST_STREAMS]):
        await rest(client, 1, 2)
        deadline = time.time() + 15
        while not (met_parts := has_parts()) and time.time() < deadline:
            await asyncio.sleep(0.05)
        if estate.world.calm.is_set():
            return
        fault = estate.record.add(Fault(kind, site, [], time.time(), float("inf"), met_parts))
        await _inject(estate, client, lab, fault, brief=kind != STALL)
        fault.end = time.time()
        await client.healthy(site)


async def break_link(estate: Estate, lab: Lab) -> None:
    client = estate.client("faults of the link")
    for deaf in client.deal(["", *SITES]):
        await rest(client, 20, 40)
        if estate.world.calm.is_set():
            return
        async with estate.link:
            fault = estate.record.add(Fault("cut the link", deaf, [], time.time(), float("inf")))
            await lab.cut_link(deaf)
            await rest(client, 1, 8)
            await lab.heal_link()
            fault.end = time.time()
