"""A cluster of emulated machines, set up as the manual says. A kill is a power cut.

The process must have a network namespace of its own, where it routes between the machines.
"""

import asyncio
import contextlib
import signal
import subprocess
import time
import tomllib
from collections.abc import AsyncIterator, Iterable
from pathlib import Path

from .client import Client
from .cluster import Cluster, Node, shell
from .history import SITES
from .machine import Machine, format_disk, network

_ROLES = (*["storage,catalog,link"] * 3, *["storage,catalog"] * 2, *["host"] * 2)
# Mostly never, so that a missing sync shows. Sometimes soon, so that a part of a write survives.
_WRITEBACK_SECONDS = (3600, 3600, 3600, 1)
_LINK_RULES, _SITE_RULES = 100, 200


class Machines(Cluster):
    def __init__(self, client: Client) -> None:
        super().__init__(client)
        self._machines: dict[Node, Machine] = {}
        client.world.dial = self._dial

    @staticmethod
    def build_image(binary: Path, folder: Path) -> None:
        """Needs the network on its first use, so it runs before the namespace is entered."""
        subprocess.run([Path(__file__).parents[1] / "machine/build.sh", binary, folder], check=True)

    async def up(self) -> None:
        await shell("ip link set lo up; echo 1 > /proc/sys/net/ipv4/ip_forward")
        for site in SITES:
            for roles in _ROLES:
                self._add(site, roles)
        machines = self._machines.values()
        await asyncio.gather(*(machine.build() for machine in machines))
        await next(iter(machines)).save_template()
        await asyncio.gather(*(machine.boot(_WRITEBACK_SECONDS[0]) for machine in machines))
        self.client.world.config.write_text("".join([await self._found(site) for site in SITES]))
        await asyncio.gather(*(self._enrol(n) for site in SITES for n in self.nodes(site)[1:]))
        for site in SITES:
            while (await self.client.healthy(site))["rebalancing"]:
                await asyncio.sleep(0.5)
        await self.client.succeed("site", "pair", *SITES)

    async def down(self) -> None:
        for machine in self._machines.values():
            machine.cut_power()
        for machine in self._machines.values():
            if hasattr(machine, "process"):
                await machine.process.wait()

    async def join(self, site: str) -> Node:
        node = self._add(site, "storage,catalog")
        node.gone = True
        await self._machines[node].build()
        await self._machines[node].boot(_WRITEBACK_SECONDS[0])
        await self._enrol(node)
        node.gone = False
        return node

    async def kill(self, nodes: list[Node]) -> None:
        for node in nodes:
            self._machines[node].cut_power()
        for node in nodes:
            await self._machines[node].process.wait()

    async def start(self, node: Node, first: str = "") -> None:
        machine = self._machines[node]
        await machine.boot(self.client.random.choice(_WRITEBACK_SECONDS))
        if first:
            await machine.run(f"(set -e; cd /data; {first}; sync)")
        await machine.start_node()

    def signal(self, node: Node, number: signal.Signals) -> None:
        self._machines[node].process.send_signal(number)

    async def wipe(self, node: Node) -> None:
        await format_disk(node.data, "4G")

    async def cut_link(self, deaf: str = "") -> None:
        for site in [deaf] if deaf else SITES:
            to = f"10.{network(site, wan=True)}.0.0/16"
            await shell(f"ip rule add from 10.96.0.0/11 to {to} blackhole pref {_LINK_RULES}")

    async def heal_link(self) -> None:
        await _delete_rules(_LINK_RULES)

    async def link_bytes(self) -> int:
        lines = (line.split() for line in Path("/proc/self/net/dev").read_text().splitlines())
        return sum(int(fields[1]) for fields in lines if fields[0].startswith("wan"))

    @contextlib.asynccontextmanager
    async def dropping(self, site: str, pairs: Iterable[tuple[Node, Node]]) -> AsyncIterator[None]:
        """Silently drops what the first of each pair sends to the second. Clients reach all."""
        rules = _SITE_RULES + SITES.index(site)
        addresses = ([self._machines[node].lan for node in pair] for pair in pairs)
        lines = (f"rule add from {a}.2 to {b}.2 blackhole pref {rules}\n" for a, b in addresses)
        await shell('printf %s "$1" | ip -batch -', "".join(lines))
        yield
        await _delete_rules(rules)

    async def set_clock(self, node: Node, ahead_seconds: int) -> None:
        await self._machines[node].run(f"date -s @{time.time() + ahead_seconds:.0f}")

    async def crash(self, node: Node) -> None:
        """Kills the node's process and starts it again, on the same running machine."""
        await self._machines[node].crash_node()
        await self._machines[node].start_node()

    def _add(self, site: str, roles: str) -> Node:
        number = len(self.members) + 1
        home = self.folder / f"{site}-{number}"
        node = Node(home.name, site, roles.split(","), home / "data", home / "log")
        self.members.append(node)
        self._machines[node] = Machine(node, number, self.client.world.folder)
        return node

    def _options(self, node: Node) -> str:
        machine = self._machines[node]
        options = f"--name {node.name} --address {machine.lan}.2:7400 --rack {node.name}"
        options += f" --roles {','.join(node.roles)} --dir /system/node --data /data"
        if "link" in node.roles:
            options += f" --wan-address {machine.wan}.2:7402"
        if "host" in node.roles:
            options += f" --cache 32MiB --run-dir /run/{node.name}"
        return options

    async def _found(self, site: str) -> str:
        """Gives the site's part of the client configuration."""
        links = self.nodes(site, "link")
        machine = self._machines[links[0]]
        await machine.run(f"flockshift site init {site} {self._options(links[0])}")
        await machine.start_node()
        admin = tomllib.loads(await machine.run("cat /system/node/admin.toml"))["sites"][site]
        authority = await machine.run(f"(cd /system/node && cat {admin['ca']})")
        (self.folder / f"{site}.pem").write_text(authority)
        urls = [f"https://{self._machines[node].lan}.2:7401" for node in links]
        secrets = "".join(f'{key} = "{admin[key]}"\n' for key in ("token", "backup_key"))
        return f'[sites.{site}]\nurls = {urls}\nca = "{site}.pem"\n{secrets}'

    async def _enrol(self, node: Node) -> None:
        machine = self._machines[node]
        token = (await self.client.succeed("node", "token", node.site))["token"]
        join = f"flockshift node join --token {token} {self._options(node)}"
        while (answer := await machine.attempt(join))[0]:
            self.client.last_error = answer[1]
        await machine.start_node()

    async def _dial(self, path: str) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        host = next(node for node in self.members if path.startswith(f"/run/{node.name}/"))
        return await self._machines[host].dial(path)


async def _delete_rules(preference: int) -> None:
    await shell(f"while ip rule delete pref {preference} 2> /dev/null; do :; done")
