#!/usr/bin/env python3
"""Times a guest's disk on Flockshift and on Ceph RBD in turn, and prints the medians.

    bench/io-vs-ceph.py target/release/flockshift ceph --runs 3

Name two builds to compare those. Each turn has a new cluster of three storage nodes with three copies, in $TMPDIR,
which needs room for seven times --gib. It needs fio with the nbd and rbd engines, qemu-img, unshare and ip, and what
ceph-lab.sh needs. It runs in a network namespace of its own, so that it can count its bytes.
"""

import argparse
import json
import os
import random
import re
import resource
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from statistics import median
from typing import Any

LAB = Path(__file__).resolve().with_name("ceph-lab.sh")
SMALL_DISKS, SMALL_MIB, FILES_MIB = 16, 64, 1024
# Every block is new, and compresses to half. Without randrepeat=0, fio 3.33 repeats its offsets whatever the seed.
DATA = "--refill_buffers --buffer_compress_percentage=50 --buffer_compress_chunk=4096 --norandommap --randrepeat=0"

Figures = dict[str, float]


def run(*words: object) -> str:
    command = [str(word) for word in words]
    done = subprocess.run(command, capture_output=True, text=True, timeout=400, check=False)
    if done.returncode:
        raise RuntimeError(f"{' '.join(command)[:200]}: {(done.stderr or done.stdout)[-600:]}")
    return done.stdout


@dataclass
class Disk:
    fio: list[str]
    qemu: str


class Flockshift:
    def __init__(self, binary: str, folder: Path, gib: int) -> None:
        self.binary, self.folder, self.gib, self.lab = binary, folder, gib, folder / "lab"
        os.environ["FLOCKSHIFT_CONFIG"] = str(self.lab / "config.toml")

    def call(self, *words: object) -> Any:
        return json.loads(run(self.binary, *words, "--json") or "null")

    def up(self) -> None:
        size = "--nodes=3", "--hosts=1", "--cache=256MiB", f"--capacity={3 * self.gib}GiB"
        self.call("dev", "up", "--dir", self.lab, *size)
        nodes = self.call("dev", "status", "--dir", self.lab)["nodes"]
        nodes = [node for node in nodes if node["site"] == "east"]
        self.pids = [node["pid"] for node in nodes]
        self.storage = [node["pid"] for node in nodes if "storage" in node["roles"]]

    def down(self) -> None:
        self.call("dev", "down", "--dir", self.lab)

    def mend(self) -> None:
        self.up()
        while not self.call("status", "east")["healthy"]:
            time.sleep(0.5)

    def create(self, name: str, count: int, mib: int) -> list[Disk]:
        disks = f'disks = [{{ name = "d", size = "{mib}MiB" }}]\n'
        vms = "".join(f'[[vm]]\nname = "vm{n}"\n{disks}' for n in range(count))
        (self.folder / "flock.toml").write_text(f'name = "{name}"\n{vms}')
        self.call("import", self.folder / "flock.toml", "east")
        launched = self.call("launch", f"east:{name}", "--disks-only")
        uris = [vm["disks"][0]["nbd_uri"] for vm in launched["vms"]]
        return [Disk(["--ioengine=nbd", f"--uri={uri}"], uri) for uri in uris]

    def remove(self, name: str, _count: int) -> None:
        self.call("stop", f"east:{name}", "--force")
        self.call("rm", f"east:{name}", "--yes")
        self.collect()
        self.collect()

    def collect(self) -> None:
        self.call("gc", "east")

    def empty_node_caches(self) -> None:
        for pack in self.lab.glob("east-*/data/store/packs/*"):
            with pack.open("rb") as file:
                os.fdatasync(file.fileno())
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


class Ceph:
    def __init__(self, folder: Path, gib: int) -> None:
        self.lab = folder / "lab"
        os.environ.update(CEPH_CONF=str(self.lab / "ceph.conf"), OSD_MIB=str(gib * 1024 + 1280))

    def up(self) -> None:
        run("bash", LAB, "up", self.lab)
        self.pids = [int(file.read_text()) for file in self.lab.glob("*.pid")]

    def down(self) -> None:
        run("bash", LAB, "down", self.lab)

    def create(self, name: str, count: int, mib: int) -> list[Disk]:
        names = [f"{name}{n}" for n in range(count)]
        for image in names:
            run("rbd", "create", image, "--size", mib)
        engine = ["--ioengine=rbd", "--pool=rbd"]
        return [Disk([*engine, f"--rbdname={it}"], f"rbd:rbd/{it}") for it in names]

    def remove(self, name: str, count: int) -> None:
        for n in range(count):
            run("rbd", "rm", f"{name}{n}")

    def collect(self) -> None:
        """BlueStore frees space as it overwrites."""

    def empty_node_caches(self) -> None:
        run("ceph", "tell", "osd.*", "cache", "drop")


System = Flockshift | Ceph


def counters(pids: list[int]) -> tuple[float, float, float]:
    """Processor seconds of the daemons and the client, bytes written to disk, and bytes sent between nodes."""
    children = resource.getrusage(resource.RUSAGE_CHILDREN)
    cpu, disk = children.ru_utime + children.ru_stime, 0
    for pid in pids:
        ticks = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[11:13]
        cpu += sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")
        io = dict(line.split(": ") for line in Path(f"/proc/{pid}/io").read_text().splitlines())
        disk += int(io["write_bytes"]) - int(io["cancelled_write_bytes"])
    return cpu, disk, int(Path("/proc/net/dev").read_text().split("lo:")[1].split()[0])


def fio(pids: list[int], disks: list[Disk], options: str) -> Figures:
    jobs = []
    for disk in disks:
        jobs += ["--name=job", f"--randseed={random.getrandbits(31)}", *disk.fio]
    before = counters(pids)
    output = run("fio", *f"--output-format=json --group_reporting {DATA} {options}".split(), *jobs)
    time.sleep(0.3)
    cpu, written, net = (now - then for now, then in zip(counters(pids), before, strict=True))
    job = json.JSONDecoder().raw_decode(output[output.index("{") :])[0]["jobs"][0]
    kinds = [job[kind] for kind in ("read", "write") if job[kind]["total_ios"]]
    figures = {
        "ops": sum(kind["iops"] for kind in kinds),
        "cpu": cpu * 1e6 / sum(kind["total_ios"] for kind in kinds),
        "net": net / sum(kind["io_bytes"] for kind in kinds),
        "disk": written / (job["write"]["io_bytes"] or float("inf")),
        "max": max(job["sync"]["lat_ns"]["max"], *(it["clat_ns"]["max"] for it in kinds)) / 1e6,
    }
    # fio times flushes apart, so their percentile is added to that of the slower of reads and writes.
    flushes = job["sync"]["lat_ns"].get("percentile", {}) if "--fsync" in options else {}
    for name, key in ("p50", "50.000000"), ("p99", "99.000000"), ("p99.9", "99.900000"):
        slowest = max(kind["clat_ns"]["percentile"][key] for kind in kinds)
        figures[name] = (slowest + flushes.get(key, 0)) / 1e6
    return figures


def copy_files(disk: Disk) -> Figures:
    """Writes an archive of this machine's programs through QEMU's client, and reads it back."""
    with tempfile.NamedTemporaryFile(dir="/dev/shm") as files:
        run("sh", "-c", f"tar c --sort=name /usr | head -c {FILES_MIB}M >{files.name}")
        began = time.monotonic()
        # QEMU would turn librbd's cache on in any other mode.
        run("qemu-img", "convert", "-nW", "-tnone", "-fraw", "-Oraw", files.name, disk.qemu)
        took = time.monotonic() - began
        run("qemu-img", "compare", "-fraw", "-Fraw", files.name, disk.qemu)
    return {"ops": FILES_MIB / took}


def qemu_writes(disk: Disk, count: int, *options: str) -> Figures:
    scattered = "-w", "-tnone", "-fraw", "-s4096", "-S1060864", "--pattern=1", f"-c{count}"
    output = run("qemu-img", "bench", *scattered, *options, disk.qemu)
    return {"ops": count / float(output.split()[-2])}


def while_collecting(system: System, measure: Callable[[], Figures]) -> Figures:
    """Without collection Flockshift would fill its nodes, so that work is part of the row."""
    over = threading.Event()

    def keep_collecting() -> None:
        while not over.wait(5):
            system.collect()

    collector = threading.Thread(target=keep_collecting, daemon=True)
    collector.start()
    try:
        return measure()
    finally:
        over.set()
        collector.join()


def struck(system: Flockshift, node: int, blow: int, disks: list[Disk], options: str) -> Figures:
    pid = system.storage[node]
    threading.Timer(1.5, os.kill, (pid, blow)).start()
    try:
        return fio([], disks, options)
    finally:
        if blow == signal.SIGSTOP:
            os.kill(pid, signal.SIGCONT)
        system.mend()
        system.collect()


def rows(system: System, args: argparse.Namespace) -> Iterator[tuple[str, Callable[[], Figures]]]:
    """Yields each row's name and how to measure it, having prepared for it."""
    timed = f"--bs=4k --time_based --runtime={args.seconds}"
    write, read, scan = f"{timed} --rw=randwrite", f"{timed} --rw=randread", "--bs=1m --iodepth=8"
    fill = f"{scan} --rw=write --end_fsync=1"

    def row(options: str) -> Callable[[], Figures]:
        return partial(fio, system.pids, disks, options)

    disks = system.create("small", SMALL_DISKS, SMALL_MIB)
    yield "16 disks: sequential write, 1 MiB, depth 8 each", row(fill)
    time.sleep(3)  # Folds and third copies outlast that row.
    yield "16 disks: random write, depth 4 each", row(f"{write} --iodepth=4")
    yield "16 disks: write and flush", row(f"{write} --fsync=1")
    system.remove("small", SMALL_DISKS)

    disks = system.create("files", 1, FILES_MIB)
    yield "Sequential write, 1 MiB, depth 1", row(f"{fill} --iodepth=1 --size=512m")
    # Debian's QEMU has no RBD driver without qemu-block-extra.
    opened = subprocess.run(["qemu-img", "info", disks[0].qemu], capture_output=True, check=False)
    if isinstance(system, Flockshift) or opened.returncode == 0:
        yield "QEMU: real files, MiB", partial(copy_files, disks[0])
        yield "QEMU: scattered write, depth 64", partial(qemu_writes, disks[0], 30000, "-d64")
        flushing = "-d1", "--flush-interval=1"
        yield "QEMU: write and flush", partial(qemu_writes, disks[0], 1500, *flushing)
    system.remove("files", 1)

    disks = system.create("large", 1, args.gib * 1024)
    yield "Sequential write, 1 MiB, depth 8", row(fill)
    system.empty_node_caches()
    yield "Random read, depth 16, nodes cold", row(f"{read} --iodepth=16")
    system.empty_node_caches()
    yield "Sequential read, 1 MiB, depth 8, nodes cold", row(f"{scan} --rw=read")
    for depth in 1, 16:
        yield f"Random read, depth {depth}", row(f"{read} --iodepth={depth}")
    yield "Write and flush", row(f"{write} --fsync=1")
    mix = "--rw=randrw --rwmixread=70 --random_distribution=zipf:1.1 --iodepth=16"
    yield "70/30 mix, Zipf 1.1, depth 16", row(f"{timed} {mix}")
    for depth in 1, 16, 64:
        yield f"Random write, depth {depth}", row(f"{write} --iodepth={depth}")
    long = row(f"{write} --iodepth=64 --runtime={args.sustained}")
    yield f"Random write, depth 64, for {args.sustained} s", partial(while_collecting, system, long)
    yield "Random read after that, depth 16", row(f"{read} --iodepth=16")
    yield "Sequential read after that", row(f"{scan} --rw=read --runtime={args.seconds}")

    if args.faults and isinstance(system, Flockshift):
        peak = "--bs=4k --time_based --runtime=6 --rw=randrw --rwmixread=20 --iodepth=64"
        for word, blow in ("killed", signal.SIGKILL), ("paused", signal.SIGSTOP):
            for node in range(3):
                yield f"Node {node + 1} {word}", partial(struck, system, node, blow, disks, peak)


def turn(name: str, args: argparse.Namespace) -> Iterator[tuple[str, Figures]]:
    with tempfile.TemporaryDirectory(prefix="io") as path:
        folder = Path(path)
        system = Ceph(folder, args.gib) if name == "ceph" else Flockshift(name, folder, args.gib)
        try:
            system.up()
            for row, measure in rows(system, args):
                if re.search(args.rows, row):
                    yield row, measure()
        finally:
            system.down()


def report(names: list[str], results: dict[str, dict[str, list[Figures]]]) -> None:
    columns: dict[str, tuple[str, Callable[[list[float]], float], str]] = {
        "Operations a second": ("ops", median, ",.0f"),
        "Worst run": ("ops", min, ",.0f"),
        "p99.9, ms": ("p99.9", median, ".1f"),
        "Slowest, ms": ("max", max, ".0f"),
        "Processor µs each": ("cpu", median, ",.0f"),
        "Disk bytes a byte": ("disk", median, ".1f"),
        "Network bytes a byte": ("net", median, ".1f"),
    }
    print(f"Cells are {' : '.join(names)}. Blocks are 4 KiB unless stated.\n")
    print(f"| Row | First over last | {' | '.join(columns)} |\n|---|--:|{'--:|' * len(columns)}")
    for row, systems in results.items():
        rates = [median(it["ops"] for it in runs) for runs in systems.values()]
        cells = [f"{rates[0] / rates[-1]:.2f}" if len(rates) == len(names) else ""]
        for key, choose, form in columns.values():
            values = ([it[key] for it in runs if key in it] for runs in systems.values())
            cells.append(" : ".join(format(choose(each), form) for each in values if each))
        print(f"| {row} | {' | '.join(cells)} |")


def main() -> None:
    form = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=form)
    parser.add_argument("systems", nargs="+", help="release builds, or `ceph`")
    parser.add_argument("--runs", type=int, default=1)
    parser.add_argument("--gib", type=int, default=3, help="the large disk's size")
    parser.add_argument("--seconds", type=int, default=4, help="the length of a short row")
    parser.add_argument("--sustained", type=int, default=60, help="the length of the long row")
    parser.add_argument("--rows", default="", help="a pattern; reads need the sequential write")
    parser.add_argument("--faults", action="store_true", help="kill and pause each storage node")
    parser.add_argument("--isolated", action="store_true", help=argparse.SUPPRESS)
    args = parser.parse_args()
    if not args.isolated:
        unshare = ["unshare", "--net"] + (["--map-root-user"] if os.geteuid() else [])
        os.execvp("unshare", [*unshare, sys.executable, *sys.argv, "--isolated"])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    run("ip", "link", "set", "lo", "up")
    results: dict[str, dict[str, list[Figures]]] = {}
    for name in args.systems * args.runs:
        for row, figures in turn(name, args):
            results.setdefault(row, {}).setdefault(name, []).append(figures)
            rounded = {key: round(value, 2) for key, value in figures.items()}
            print(json.dumps({"system": name, "row": row, **rounded}), file=sys.stderr, flush=True)
    report(args.systems, results)


if __name__ == "__main__":
    main()
