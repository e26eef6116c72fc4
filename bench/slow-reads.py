#!/usr/bin/env python3
"""Times guests' random reads of an arriving disk on a full, slow link while one node is away.

The link is real TCP and QUIC through a rate limit, in a network namespace. Needs root.
"""

import argparse
import json
import os
import random
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "cases/lib"))
from cluster import uris
from nbd import Disk
from real_packet_link import limit_rate
from sites_by_hand import Sites
from verdict import enter_namespace, need

BLOCK = 4096


def read_at_random(uri: str, data: bytes, length: int, until: float) -> list[float]:
    disk, times = Disk(uri), []
    while (began := time.monotonic()) < until:
        offset = random.randrange((len(data) - length) // BLOCK) * BLOCK
        if disk.read(offset, length) != data[offset : offset + length]:
            sys.exit("wrong bytes")
        times.append(time.monotonic() - began)
    return times


def measure(sites: Sites, options: argparse.Namespace) -> dict[str, float]:
    for site in "east", "west":
        nodes = {f"{site[0]}{n}": "catalog,link,storage" for n in (1, 2, 3)}
        sites.site(site, {**nodes, f"{site[0]}4": "storage", f"{site[0]}h": "host"})
    sites.run("site", "pair", "east", "west")
    data = os.urandom(200 << 20)
    sites.load("east", "shop", {"a": data}, "base")
    limit_rate(sites, options.mbit)
    job = sites.run("copy", "east:shop@base", "west", "--detach")["job"]
    need(lambda: sites.run("job", "show", job)["offered"], 30, "the offer")
    clones = [
        sites.run("launch", "west:shop@base", "--as", f"twin{n}", "--disks-only")
        for n in range(options.guests)
    ]
    until = time.monotonic() + options.seconds
    with ThreadPoolExecutor(options.guests) as pool:
        guests = [
            pool.submit(read_at_random, uris(clone)["a", "root"], data, options.kib << 10, until)
            for clone in clones
        ]
        time.sleep(5)
        if options.fault != "none":
            sites.signal(
                options.node, signal.SIGSTOP if options.fault == "pause" else signal.SIGKILL
            )
        times = sorted(took for guest in guests for took in guest.result())
    sites.signal(options.node, signal.SIGCONT)
    view = sites.run("job", "show", job)
    return {
        "reads": len(times),
        "median_s": round(times[len(times) // 2], 2),
        "p99_s": round(times[len(times) * 99 // 100], 2),
        "worst_s": round(times[-1], 2),
        "chunks_sent": view["chunks_sent"],
        "chunks_sent_again": view["chunks_sent_again"],
    }


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("flockshift", type=Path)
parser.add_argument("fault", choices=["none", "pause", "kill"])
parser.add_argument("node", help="e1 to e3 and w1 to w3 are link nodes; e4 and w4 only store")
parser.add_argument("--guests", type=int, default=6)
parser.add_argument("--kib", type=int, default=4)
parser.add_argument("--mbit", type=int, default=8)
parser.add_argument("--seconds", type=int, default=30)
arguments = parser.parse_args()
enter_namespace()
with closing(Sites(arguments.flockshift.resolve())) as both:
    print(json.dumps(measure(both, arguments)))
