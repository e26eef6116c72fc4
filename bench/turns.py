#!/usr/bin/env python3
"""What one turn of a schedule costs over both sites, and how much work a disaster loses.

    bench/turns.py FLOCKSHIFT [--flocks 100] [--vms 40] [--busy 1] [--every 5] [--away 3] ...

A turn is one cut and its copy. Each busy disk flushes a new numbered block every 2 s. At the end the
link is cut, west takes over, and the work lost is read from every busy disk there. The cluster lies
under TMPDIR.
"""

import argparse
import asyncio
import os
import re
import resource
import struct
import sys
import threading
import time
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path
from typing import Any
from urllib.parse import parse_qs, urlparse

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "cases" / "lib"))
from api_calls import Api
from cluster import Cluster, cluster, uris
from nbd import Disk

BLOCK, OFFSET, WRITE_PERIOD_S = 4096, 1 << 20, 2.0
COUNTERS = {
    "catalog_commit_seconds_count": "commits",
    "catalog_conflicts_total": "conflicts",
    "catalog_reads_total": "reads",
    "rpc_sent_bytes_total": "bytes",
}
POOL = ThreadPoolExecutor(16)


def options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("flockshift", type=Path)
    for name, default, meaning in [
        ("flocks", 100, "protected flocks"),
        ("vms", 40, "in each flock, with one disk each"),
        ("busy", 1, "disks of each flock that are written"),
        ("disk-mib", 16, "a disk's size, nearly all of it unwritten"),
        ("every", 5, "the schedules' interval, in seconds"),
        ("keep", 12, "snapshots of each flock"),
        ("settle", 12, "seconds before the measurement"),
        ("seconds", 20, "of the measurement"),
        ("hosts", 16, "at each site"),
        ("nodes", 5, "storage nodes at each site"),
        ("project", "acme", "of the flocks"),
        ("away", 0, "seconds for which a host of east is dead, as the measurement begins"),
        ("cut", 0, "seconds for which the link is cut, before the measurement"),
        ("failover", 1, "0 leaves out the disaster"),
    ]:
        parser.add_argument(f"--{name}", type=type(default), default=default, help=meaning)
    return parser.parse_args()


@dataclass
class Guest:
    flock: str
    vm: str
    uri: str
    #: When each numbered block was confirmed. The first has the number 1.
    flushed: list[float] = field(default_factory=list)
    waits: list[float] = field(default_factory=list)

    def block(self, number: int) -> bytes:
        text = f"{self.flock} {self.vm} {number} ".encode() * BLOCK
        return (struct.pack("<Q", number) + text)[:BLOCK] if number else bytes(BLOCK)

    async def write(self, ended: threading.Event) -> None:
        """Dials again after its host was away, and repeats the write that was under way."""
        await asyncio.sleep(hash((self.flock, self.vm)) % 1000 / 1000 * WRITE_PERIOD_S)
        while not ended.is_set():
            try:
                await self.write_until_failure(ended)
            except (OSError, asyncio.IncompleteReadError):
                await asyncio.sleep(0.2)

    async def write_until_failure(self, ended: threading.Event) -> None:
        socket = parse_qs(urlparse(self.uri).query)["socket"][0]
        reader, writer = await asyncio.open_unix_connection(socket)
        await reader.readexactly(18)
        writer.write(struct.pack(">I8sIII4sH", 1, b"IHAVEOPT", 7, 10, 4, b"root", 0))
        kind = 0
        while kind != 1:
            kind, size = struct.unpack(">12xII", await reader.readexactly(20))
            await reader.readexactly(size)
            if kind >> 31:
                raise OSError("the disk was refused")
        durable_write = struct.pack(">IHHQQI", 0x25609513, 1, 1, 1, OFFSET, BLOCK)
        while not ended.is_set():
            began = time.time()
            writer.write(durable_write + self.block(len(self.flushed) + 1))
            if struct.unpack(">4xI8x", await reader.readexactly(16))[0]:
                raise OSError("the write failed")
            self.flushed.append(time.time())
            self.waits.append(time.time() - began)
            await asyncio.sleep(began + WRITE_PERIOD_S - time.time())

    def lost_s(self, uri: str, disaster: float) -> float:
        """The age, at the disaster, of the first confirmed write that the disk at `uri` lacks."""
        data = Disk(uri).read(OFFSET, BLOCK)
        number: int = struct.unpack("<Q", data[:8])[0]
        if data != self.block(number):
            raise RuntimeError(f"WRONG BYTES in {self.flock} {self.vm}")
        return max(0, disaster - self.flushed[number]) if number < len(self.flushed) else 0


class Estate:
    def __init__(self, c: Cluster, given: argparse.Namespace) -> None:
        self.c, self.given = c, given
        self.apis = {site: Api(c.home, site) for site in ("east", "west")}
        self.names = [f"f{number:04}" for number in range(given.flocks)]

    def call(self, site: str, path: str, body: dict[str, Any] | None = None) -> Any:
        api, url = self.apis[site], f"/v1/{path}?project={self.given.project}"
        method, node = "GET" if body is None else "POST", hash(path) % len(api.addresses)
        return api.ok(method, url, body, node=node, timeout=120)

    def launch(self) -> list[Guest]:
        image = self.c.scratch / "base.raw"
        image.write_bytes(os.urandom(256 << 10))
        os.truncate(image, self.given.disk_mib << 20)
        vms = {f"vm{number:02}": {"root": image} for number in range(self.given.vms)}
        self.c.load("east", "seed", vms, "base")

        def launch(flock: str) -> list[Guest]:
            clone = {"snapshot": "base", "as": flock, "disks_only": True}
            self.call("east", "flocks/seed/launch", clone)
            disks = sorted(uris(self.call("east", f"flocks/{flock}")).items())
            return [Guest(flock, vm, uri) for (vm, _), uri in disks[: self.given.busy]]

        return [guest for guests in POOL.map(launch, self.names) for guest in guests]

    def protect(self) -> None:
        rule = {"to": "west", "every_s": self.given.every, "keep": {"last": self.given.keep}}
        list(POOL.map(lambda name: self.call("east", f"flocks/{name}/protect", rule), self.names))

    def copies(self, began: float, ended: float) -> list[float]:
        """How long each copy's job took that ended well in that time."""
        times, after = [], ""
        while True:
            page = self.apis["east"].ok("GET", f"/v1/jobs?limit=1000&state=done{after}")
            for job in (job for job in page["jobs"] if job["kind"] == "copy"):
                first, last = (datetime.fromisoformat(job[it]) for it in ("created", "ended"))
                if began <= last.timestamp() <= ended:
                    times.append((last - first).total_seconds())
            if not page.get("next"):
                return sorted(times)
            after = "&after=" + page["next"]

    def oldest_s(self) -> float:
        """The age of the oldest copy, as west reports it."""
        metrics = self.apis["west"].ok("GET", "/metrics").decode()
        return max(map(float, re.findall(r"protection_age_seconds\{.*\} (\S+)", metrics)))

    def work_lost(self, guests: list[Guest], ended: threading.Event) -> list[float]:
        self.c.dev("link", "cut")
        disaster = time.time()
        ended.set()
        self.c.run("site", "failover", "east", "west", "--force", "--even-if-up", "--match", "f*")
        shown = POOL.map(lambda name: uris(self.call("west", f"flocks/{name}")), self.names)
        there = dict(zip(self.names, shown, strict=True))
        return sorted(
            POOL.map(lambda it: it.lost_s(there[it.flock][it.vm, "root"], disaster), guests)
        )


def spent(node: dict[str, Any]) -> Counter[str]:
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    text = direct.open(f"http://{node['metrics']}/metrics", timeout=30).read().decode()
    counts: Counter[str] = Counter()
    for name, label, value in re.findall(
        r'^flockshift_(\w+)(?:\{\w+="(.*)"\})? (\S+)$', text, re.M
    ):
        if name == "rpc_answered_total":
            counts.update({"calls": int(value), f"call {label}": int(value)})
        elif name == "wave_turns_total":
            counts[f"wave {label}"] = int(value)
        elif name in COUNTERS:
            counts[COUNTERS[name]] = int(value)
    ticks = Path(f"/proc/{node['pid']}/stat").read_text().rsplit(")", 1)[1].split()[11:13]
    ms = sum(map(int, ticks)) * 1000 // os.sysconf("SC_CLK_TCK")
    role = "hosts" if "host" in node["roles"] else "nodes"
    return counts + Counter({"ms": ms, f"ms {node['site']} {role}": ms})


def print_cost(estate: Estate) -> None:
    nodes = estate.c.dev("status")["nodes"]
    before, began = sum(POOL.map(spent, nodes), Counter[str]()), time.time()
    time.sleep(estate.given.seconds)
    cost, ended = sum(POOL.map(spent, nodes), Counter[str]()) - before, time.time()
    jobs = estate.copies(began, ended)
    turns = len(jobs) + cost["wave copied"] or sys.exit("no copy ended")
    each = {name: count / turns for name, count in cost.most_common()}
    for kind, most in ("call ", 24), ("ms ", 4):
        parts = [
            f"{name[len(kind) :]} {n:.1f}" for name, n in each.items() if name.startswith(kind)
        ]
        print(f"{kind.strip()}: {', '.join(parts[:most])}")
    print(
        f"{turns / (ended - began):.1f} turns a second on {cost['ms'] / 1e3 / (ended - began):.1f} "
        f"cores, at a load of {os.getloadavg()[0]:.0f}\n"
        f"waves made {cost['wave copied']} copies, only cut {cost['wave cut']} flocks, "
        f"and left {cost['wave left']} out; jobs made {len(jobs)}"
        + (f", typically in {jobs[len(jobs) // 2]:.2f} s\n" if jobs else "\n")
        + f"a turn: {each['commits']:.1f} commits ({each.get('conflicts', 0):.1f} in vain), "
        f"{each['reads']:.0f} reads, {each['calls']:.0f} calls, {each['bytes'] / 1e3:.0f} kB, "
        f"{each['ms']:.0f} ms"
    )


def print_ages(estate: Estate) -> None:
    began, ages = time.time(), []
    while time.time() < began + estate.given.seconds:
        ages.append(estate.oldest_s())
        time.sleep(1)
    print(f"oldest copy, as reported about each second: {' '.join(f'{age:.0f}' for age in ages)}")


def main(given: argparse.Namespace, c: Cluster) -> None:
    estate, ended = Estate(c, given), threading.Event()
    guests = estate.launch()

    async def write() -> None:
        await asyncio.gather(*(guest.write(ended) for guest in guests))

    threading.Thread(target=lambda: asyncio.run(write()), daemon=True).start()
    estate.protect()
    time.sleep(given.settle)
    for guest in guests:
        guest.waits.clear()
    if given.away:
        host = c.nodes("east", "host")[0]
        c.kill(host)
        threading.Timer(given.away, c.dev, ("start", host["name"])).start()
    if given.cut:
        c.dev("link", "cut")
        time.sleep(given.cut)
        c.dev("link", "heal")
    (print_ages if given.away or given.cut else print_cost)(estate)
    waits = sorted(wait for guest in guests for wait in guest.waits)
    print(f"a flushed write: p99 {waits[len(waits) * 99 // 100] * 1e3:.0f} ms", flush=True)
    if given.failover:
        lost = estate.work_lost(guests, ended)
        print(
            f"work lost, read from {len(lost)} disks: median {lost[len(lost) // 2]:.1f} s, "
            f"worst {lost[-1]:.1f} s"
        )


if __name__ == "__main__":
    given = options()
    os.environ.update(
        FLOCKSHIFT_BIN=str(given.flockshift.resolve()), FLOCKSHIFT_PROJECT=given.project
    )
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with cluster("--hosts", given.hosts, "--nodes", given.nodes) as running:
        main(given, running)
