#!/usr/bin/env python3
"""What an evacuation costs for each flock over both sites, and its worst outage under a fault.

    bench/move-cost.py FLOCKSHIFT [--flocks 4] [--vms 40] [--hosts 40] [--fault pause-host] ...

The flocks go west, and then back as repeat moves, which get the fault. Every disk is written before each
leg, and then gets a checked read and a flushed write in place of a boot. Outages are as the moves report
them. The cluster lies under TMPDIR.
"""

import argparse
import os
import re
import resource
import signal
import statistics
import sys
import time
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "cases" / "lib"))
from api_calls import Api
from cluster import Cluster, cluster, uris
from nbd import Disk

BLOCK, OFFSET = 4096, 1 << 20
COUNTERS = {
    "catalog_commit_seconds_count": "commits",
    "catalog_conflicts_total": "conflicts",
    "catalog_reads_total": "reads",
}
POOL = ThreadPoolExecutor(32)


def options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("flockshift", type=Path)
    for name, default in [("flocks", 4), ("vms", 40), ("hosts", 40), ("nodes", 5)]:
        parser.add_argument(f"--{name}", type=int, default=default)
    faults = ["kill-links", "pause-links", "pause-host"]
    parser.add_argument("--fault", choices=faults, help="once a third of the flocks are back")
    return parser.parse_args()


def counts(c: Cluster) -> Counter[str]:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    found: Counter[str] = Counter()
    for node in c.dev("status")["nodes"]:
        text = opener.open(f"http://{node['metrics']}/metrics", timeout=60).read().decode()
        for name, labels, value in re.findall(r"^flockshift_(\w+)(\S*) (\S+)$", text, re.M):
            if name in COUNTERS:
                found[COUNTERS[name]] += int(float(value))
            elif name == "rpc_answered_total" and (method := re.search(r'method="(.*?)"', labels)):
                found.update(dict.fromkeys(["calls", method[1]], int(float(value))))
    return found


class Flocks:
    def __init__(self, c: Cluster, given: argparse.Namespace) -> None:
        self.c, self.apis = c, {site: Api(c.home, site) for site in ("east", "west")}
        self.names = [f"f{number:04}" for number in range(given.flocks)]
        self.blocks: dict[tuple[str, str], bytes] = {}
        image = c.scratch / "base.raw"
        image.write_bytes(os.urandom(256 << 10))
        os.truncate(image, 16 << 20)
        c.load("east", "seed", {f"vm{n:02}": {"root": image} for n in range(given.vms)}, "base")
        clone = ("launch", "east:seed@base", "--disks-only", "--as")
        list(POOL.map(lambda name: c.run(*clone, name), self.names))
        list(POOL.map(lambda name: self.boot("east", name), self.names))

    def get(self, site: str, path: str) -> Any:
        """The first link node is spared by every fault."""
        return self.apis[site].ok("GET", f"/v1/{path}", timeout=120)

    def boot(self, site: str, flock: str) -> None:
        for (vm, _), uri in uris(self.get(site, f"flocks/{flock}")).items():
            with closing(Disk(uri)) as disk:
                if disk.read(OFFSET, BLOCK) != self.blocks.get((flock, vm), bytes(BLOCK)):
                    raise RuntimeError(f"WRONG BYTES in {flock} {vm}")
                self.blocks[flock, vm] = os.urandom(BLOCK)
                disk.write(OFFSET, self.blocks[flock, vm])
                disk.flush()

    def strike(self, fault: str, to: str) -> list[int]:
        victims = [self.c.nodes(site, "link")[-1] for site in self.apis]
        if fault == "pause-host":
            victims = self.c.nodes(to, "host")[-1:]
        for node in victims:
            os.kill(node["pid"], signal.SIGKILL if fault == "kill-links" else signal.SIGSTOP)
        return [] if fault == "kill-links" else [node["pid"] for node in victims]

    def evacuate(self, source: str, to: str, fault: str | None) -> None:
        before, cpu_s = Counter() if fault else counts(self.c), self.c.cpu_seconds()
        began, paused = time.monotonic(), None
        plan = self.c.run("site", "evacuate", source, to, "--force", "--match", "f*", "--detach")
        while (report := self.get(source, f"jobs/{plan['job']}"))["state"] != "done":
            if report["state"] == "failed":
                raise RuntimeError(f"the evacuation failed: {report['flocks']}")
            up = self.get(to, "flocks?state=running")["flocks"] if fault else []
            if fault and paused is None and 3 * len(up) >= len(self.names):
                paused = self.strike(fault, to)
            time.sleep(0.25)
        took = time.monotonic() - began
        for pid in paused or []:
            os.kill(pid, signal.SIGCONT)
        list(POOL.map(lambda name: self.boot(to, name), self.names))
        down = {row["job"]: row["downtime_s"] for row in report["flocks"]}
        slowest = max(down, key=lambda job: down[job])
        print(
            f"{source} to {to}: complete after {took:.1f} s at a load of {os.getloadavg()[0]:.0f}. "
            f"Down for {statistics.median(down.values()):.2f} s, and {down[slowest]:.2f} in {slowest}"
        )
        if not fault:
            spent = counts(self.c) - before
            spent["processor ms"] = round(1000 * (self.c.cpu_seconds() - cpu_s))
            shown = [*COUNTERS.values(), *(name for name, _ in spent.most_common(12))]
            each = (f"{name} {spent[name] / len(self.names):.0f}" for name in dict.fromkeys(shown))
            print("  for each flock:", ", ".join(each))


def main() -> None:
    given = options()
    os.environ["FLOCKSHIFT_BIN"] = str(given.flockshift.resolve())
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with cluster("--nodes", given.nodes, "--hosts", given.hosts) as c:
        flocks = Flocks(c, given)
        flocks.evacuate("east", "west", None)
        flocks.evacuate("west", "east", given.fault)


main()
