#!/usr/bin/env python3
"""What scattered changes cost to write and to send again: processor seconds for each GB, and bytes.

    bench/repeat-cost.py FLOCKSHIFT [--nodes 30] [--hot 0.8] [--age 10] [--copies 5] ...

Both sites hold the flock. Two writes in three are new 4 KiB blocks, and the third is an 8 KiB page
that keeps half of its bytes. Every write is read back at the destination. The cluster lies under
TMPDIR, and takes about 13 GB there at the default size.
"""

import argparse
import os
import random
import sys
import time
from collections import Counter
from multiprocessing import Pool
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "cases" / "lib"))
from cluster import Cluster, cluster
from nbd import Disk

BLOCK, PAGE = 4096, 8192
HOT_SHARE = 0.005
Writes = list[tuple[int, bytes]]


def options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("flockshift", type=Path)
    for name, default, meaning in [
        ("nodes", 30, "storage nodes at each site"),
        ("vms", 24, "disks"),
        ("gb", 1, "data on each"),
        ("share", 0.03, "of each disk that is written before each copy"),
        ("hot", 0.0, f"share of the writes that go to {HOT_SHARE} of the pages, unevenly"),
        ("age", 0, "such rounds of writes, each with a snapshot, before the first copy"),
        ("copies", 1, "rounds that are measured, of which the last is a move"),
        ("booted", 1, "whether a boot has read those places, so that they cross as a boot set"),
        ("link", "10gbit", "the link's rate"),
    ]:
        parser.add_argument(f"--{name}", type=type(default), default=default, help=meaning)
    return parser.parse_args()


def plan(uri: str, seed: int, number: int, given: argparse.Namespace) -> Writes:
    """New bytes are the first ones in another alphabet, so they compress as well and match nothing."""
    pages, rng, disk = range(given.gb * 10**9 // PAGE), random.Random(f"{seed} {number}"), Disk(uri)
    count = int(len(pages) * given.share * 1.5)
    hot = random.Random(seed).sample(pages, int(len(pages) * HOT_SHARE))
    places = [hot[int(len(hot) * rng.random() ** 2)] for _ in range(int(count * given.hot))]
    places += rng.sample(pages, count - len(places))
    alphabets, writes = [bytes(rng.sample(range(256), 256)) for _ in range(256)], []
    for page, times in sorted(Counter(places).items()):
        old = disk.read(page * PAGE, BLOCK if page % 3 else PAGE)
        for alphabet in alphabets[:times]:
            new = bytearray(old.translate(alphabet))
            for at in () if page % 3 else (0, BLOCK):
                new[at : at + BLOCK // 2] = old[at : at + BLOCK // 2]
            writes.append((page * PAGE, bytes(new)))
    disk.close()
    rng.shuffle(writes)
    return writes


def write(uri: str, writes: Writes) -> None:
    disk = Disk(uri)
    for offset, data in writes:
        disk.write(offset, data)
    disk.flush()
    disk.close()


def holds(uri: str, writes: Writes) -> bool:
    disk = Disk(uri)
    same = all(disk.read(at, len(data)) == data for at, data in sorted(dict(writes).items()))
    disk.close()
    return same


def spent(c: Cluster) -> Counter:
    """Processor seconds by site and roles, and the bytes on the link and in east's storage."""
    # A status has owners send their offers, which would otherwise trail the writes.
    stored = [c.run("status", site)["stored_bytes"] for site in ("east", "west")]
    counts = Counter(link_bytes=c.link_bytes(), stored_bytes=stored[0])
    for node in c.dev("status")["nodes"]:
        ticks = Path(f"/proc/{node['pid']}/stat").read_text().rsplit(")", 1)[1].split()[11:13]
        role = next(role for role in ("link", "host", "storage") if role in node["roles"])
        for key in "seconds", f"{node['site']} {role}":
            counts[key] += sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")
    return counts


def main(given: argparse.Namespace, pool, c: Cluster) -> None:
    seed = random.randrange(1 << 30)
    world = ("--data", f"{given.gb}GB", "--bases", 2, "--own", 0.033, "--packages", 0.03)
    c.run("synth", *world, "--seed", seed, "import", "east", "flock1", "--vms", given.vms)
    snapshot = "east:flock1@" + c.run("show", "east:flock1")["snapshots"][-1]["name"]
    c.run("copy", snapshot, "west")
    # A clone's reads become the boot profile of its original, if that lives at its site.
    site = "east" if given.booted else "west"
    c.run("launch", snapshot.replace("east", site), "--as", "reader", "--disks-only")
    readers = list(enumerate(c.disks(f"{site}:reader"), seed))
    rounds = [
        pool.starmap(plan, [(uri, seed, number, given) for seed, uri in readers])
        for number in range(given.age + given.copies)
    ]
    c.run("stop", f"{site}:reader")
    c.run("rm", f"{site}:reader", "--yes")
    c.run("launch", "east:flock1", "--disks-only")

    writing, sending, cuts, took, gb = Counter(), Counter(), [], 0.0, 0.0
    for number, plans in enumerate(rounds, -given.age):
        if number == 0 and given.age:
            c.run("copy", snapshot, "west")
        before, snapshot = spent(c), f"east:flock1@round{number}"
        pool.starmap(write, zip(c.disks("east:flock1"), plans, strict=True))
        began = time.monotonic()
        c.run("snapshot", snapshot)
        if number < 0:
            continue
        cuts.append(time.monotonic() - began)
        time.sleep(3)
        written, began = spent(c), time.monotonic()
        if number == given.copies - 1:
            c.run("job", "wait", c.run("move", "east:flock1", "west")["job"])
        else:
            c.run("copy", snapshot, "west")
        took += time.monotonic() - began
        writing, sending = writing + (written - before), sending + (spent(c) - written)
        gb += sum(len(data) for writes in plans for _, data in writes) / 1e9

    last = "west:flock1@" + c.run("show", "west:flock1")["snapshots"][-1]["name"]
    each = [[it for writes in disk for it in writes] for disk in zip(*rounds, strict=True)]
    checks = pool.starmap(holds, zip(c.disks("west:flock1"), each, strict=True))
    if not (c.run("verify", last)["ok"] and all(checks)):
        sys.exit("WRONG BYTES after the move")
    print(f"{gb:.2f} GB written, snapshots in {max(cuts):.2f} s at most, sent in {took:.1f} s")
    for name, counts, size in ("write", writing, "stored_bytes"), ("send", sending, "link_bytes"):
        roles = ", ".join(f"{key} {counts[key] / gb:.1f}" for key in sorted(counts) if " " in key)
        seconds, ratio = counts["seconds"] / gb, counts[size] / gb / 1e9
        print(f"{name}: {seconds:.0f} s a GB ({roles}); {size} for each byte {ratio:.3f}")


if __name__ == "__main__":
    chosen = options()
    os.environ["FLOCKSHIFT_BIN"] = str(chosen.flockshift.resolve())
    with Pool(chosen.vms) as workers, cluster("--nodes", chosen.nodes, "--link", chosen.link) as it:
        main(chosen, workers, it)
