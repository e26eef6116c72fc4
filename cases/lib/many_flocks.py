"""Flocks in every state that a plan must keep, and what each of their disks should hold."""

import os
import random
import signal
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass
from typing import Any

from cluster import Cluster, noise, uris
from nbd import Disk
from verdict import need, until

VMS = ("db", "web")
DISK_MIB = 4


class Wrong(Exception):
    """The product has broken a promise."""


def require(holds: object, complaint: str) -> None:
    if not holds:
        raise Wrong(complaint)


def judged(trial: Callable[[], str]) -> Callable[[], tuple[bool, str]]:
    def check() -> tuple[bool, str]:
        try:
            return True, trial()
        except Wrong as wrong:
            return False, str(wrong)

    return check


@dataclass
class Flock:
    name: str
    disks: dict[str, bytearray]
    running: tuple[str, ...]


class Flocks:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.all: dict[str, Flock] = {}

    def add(self, name: str, running: tuple[str, ...] = VMS) -> None:
        images = {vm: noise(self.cluster.scratch / f"{name}-{vm}.raw", DISK_MIB) for vm in VMS}
        self.cluster.load("east", name, {vm: {"d": path} for vm, path in images.items()}, "first")
        disks = {vm: bytearray(path.read_bytes()) for vm, path in images.items()}
        self.all[name] = Flock(name, disks, running)
        if running:
            only = (f"--vm={vm}" for vm in running)
            self.cluster.run("launch", f"east:{name}", "--disks-only", *only)

    def each(self, act: Callable[[Flock], object], names: Iterable[str] = ()) -> None:
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(act, [self.all[name] for name in names or self.all]))

    def write(self, site: str) -> None:
        def write(flock: Flock) -> None:
            served = uris(self.cluster.run("show", f"{site}:{flock.name}"))
            for vm in flock.running:
                data, offset = os.urandom(1 << 20), 4096 * random.randrange(256 * (DISK_MIB - 1))
                with closing(Disk(served[vm, "d"])) as disk:
                    disk.write(offset, data)
                    disk.flush()
                flock.disks[vm][offset : offset + len(data)] = data

        self.each(write)

    def check(self, site: str, *names: str) -> None:
        """Each lives at `site`, runs just the VMs that it should, and has every byte."""

        def check(flock: Flock) -> None:
            target = f"{site}:{flock.name}"
            shown = self.cluster.run("show", target)
            require(shown["home"] == site, f"{target} lives at {shown['home']}")
            served = {vm: uri for (vm, _), uri in uris(shown).items() if uri}
            require(set(served) == set(flock.running), f"{target} serves {list(served)}")
            is_stopped = shown["state"] == "stopped"
            require(is_stopped != bool(flock.running), f"{target} is {shown['state']}")
            for vm, uri in served.items():
                with closing(Disk(uri)) as disk:
                    require(disk.read(0, disk.size) == flock.disks[vm], f"wrong bytes in {target}")
            for vm in set(VMS) - set(served):
                out = self.cluster.scratch / f"{flock.name}-{vm}-{time.time_ns()}"
                self.cluster.run("export", target, out, "--vm", vm)
                require((out / vm / "d.raw").read_bytes() == flock.disks[vm], f"wrong {target}")

        self.each(check, names)

    def run_through_a_death(self, site: str, *command: object) -> Any:
        """Kills the node at `site` that runs the plan, and returns the plan's report."""
        nodes = {node["name"]: node for node in self.cluster.nodes(site, "link")}
        job = self.cluster.run(*command, "--detach")
        time.sleep(random.choice([0, 0.02, 0.1, 0.5, 1]))
        runner = job["runner"] or min(nodes)
        self.cluster.kill(nodes[runner])
        self.cluster.works("job", "wait", job["job"], "--timeout", "3m", timeout=240)
        report = self.cluster.run("job", "show", job["job"])
        require(report["state"] == "done", f"{command} is {report['state']}: {report['flocks']}")
        self.cluster.dev("start", runner)
        self.await_health(site)
        return report

    def await_health(self, site: str) -> None:
        def is_healthy() -> bool:
            return (
                self.cluster.works("status", site) and self.cluster.run("status", site)["healthy"]
            )

        need(is_healthy, 120, f"{site} to be healthy", 0.5)

    def await_copies(self, site: str) -> None:
        def are_copies() -> bool:
            listed = self.cluster.run("ls", site)["flocks"]
            return all(it["state"] == "copy" for it in listed if it["name"] in self.all)

        require(until(are_copies, 90, 0.5), f"{site} still runs flocks that were failed over")

    def switch_off(self, site: str) -> None:
        for node in self._nodes(site):
            os.kill(node["pid"], signal.SIGKILL)

    def switch_on(self, site: str) -> None:
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda node: self.cluster.dev("start", node["name"]), self._nodes(site)))
        self.await_health(site)

    def _nodes(self, site: str) -> list[dict[str, Any]]:
        return [node for node in self.cluster.dev("status")["nodes"] if node["site"] == site]


def states(report: Any) -> dict[str, str]:
    return {row["flock"]: row["state"] for row in report["flocks"]}
