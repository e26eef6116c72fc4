"""Flocks whose source is lost while they arrive, and checks of every byte of their disks."""

from __future__ import annotations

import json
import os
import shutil
import subprocess
import traceback
from collections.abc import Callable
from contextlib import closing

from cluster import Cluster, cluster, uris
from nbd import Disk, NbdError
from verdict import conclude, need, until

BLOCK, MIB = 4096, 1 << 20
EIO = 5
Ranges = list[tuple[int, int]]  # Each from its first byte to past its last.


def slow_pair():
    return cluster("--nodes", 3, "--hosts", 1, "--rtt", "10ms", "--link", "4mbit")


def judge(trial: Callable[[], str]) -> None:
    """A failed assertion, a refused command and a read that hangs are all the product's fault."""

    def check():
        try:
            return True, trial()
        except (AssertionError, RuntimeError, NbdError, TimeoutError) as error:
            traceback.print_exc()
            return False, f"{type(error).__name__}: {error}"

    conclude(check)


def refusal(c, *words) -> str:
    try:
        c.run(*words, timeout=60)
    except RuntimeError as error:
        return str(error)
    raise AssertionError(f"{words} was not refused")


def nodes_of(c: Cluster, site: str):
    return [node for node in c.dev("status")["nodes"] if node["site"] == site]


def kill_site(c: Cluster, site: str) -> None:
    for node in nodes_of(c, site):
        c.kill(node)


def start_site(c: Cluster, site: str) -> None:
    """Side by side, since no node is ready before the catalog is."""
    start = [c.program, "dev", "start", "--dir", c.home]
    names = [node["name"] for node in nodes_of(c, site)]
    starts = [subprocess.Popen([*start, name], stdout=subprocess.DEVNULL) for name in names]
    assert not any([process.wait() for process in starts]), f"{site} did not start"
    assert until(lambda: c.run("status", site)["healthy"], 90), f"{site} is not healthy"


def connect(c, flock: str):
    return closing(Disk(*uris(c.run("show", flock)).values(), timeout=20))


def write(c, flock: str, truth: bytearray, offset: int, length: int) -> None:
    """Flushes new bytes to the flock's only disk, and puts them in `truth`."""
    truth[offset : offset + length] = os.urandom(length)
    with connect(c, flock) as disk:
        for at in range(offset, offset + length, MIB):
            disk.write(at, truth[at : min(at + MIB, offset + length)])
        disk.flush()


def clone_early(c, flock: str, clone: str) -> None:
    """Starts `clone` from a copy that has only begun. Unlike a move, that brings no page ahead."""
    (site, name), snapshot = clone.split(":"), f"{flock.split(':')[1]}@early"
    c.run("snapshot", f"{flock}@early")
    c.run("copy", f"{flock}@early", site, "--detach")
    launch = "launch", f"{site}:{snapshot}", "--as", name, "--disks-only"
    need(lambda: c.run(*launch), 60, "the clone")


def gaps(missing: Ranges, size: int) -> Ranges:
    edges = [0, *(edge for hole in missing for edge in hole), size]
    return [(start, end) for start, end in zip(edges[::2], edges[1::2], strict=True) if start < end]


def without(missing: Ranges, start: int, end: int) -> Ranges:
    parts = (part for a, b in missing for part in ((a, min(b, start)), (max(a, end), b)))
    return [(a, b) for a, b in parts if a < b]


def check_export(c, name: str, truth: bytes) -> Ranges:
    """What `export --partial` lists as missing. It must have written all else right."""
    out = c.home / f"export-{os.urandom(4).hex()}"
    listed = c.run("export", name, out, "--partial")["missing"]
    assert listed == json.loads((out / "missing.json").read_text())
    (image,) = (file.read_bytes() for file in out.glob("*/*.raw"))
    shutil.rmtree(out)
    missing = [(hole["offset"], hole["offset"] + hole["length"]) for hole in listed]
    assert len(image) == len(truth)
    for start, end in gaps(missing, len(truth)):
        assert image[start:end] == truth[start:end], f"{name} has wrong bytes in {start}..{end}"
    return missing


def check_reads(c, flock: str, truth: bytes, missing: Ranges) -> None:
    """Each block of `missing` fails and is not reported as zeros, and all else is right."""
    with connect(c, flock) as disk:
        for start, end in gaps(missing, len(truth)):
            for at in range(start, end, MIB):
                want = truth[at : min(end, at + MIB)]
                assert disk.read(at, len(want)) == want, f"{flock} has wrong bytes after {at}"
        for start, end in missing:
            for at in [*range(start, end, BLOCK), end - 1]:
                try:
                    got = disk.read(at, 1)
                except NbdError as error:
                    assert str(error).startswith(f"error {EIO} "), error
                else:
                    raise AssertionError(f"byte {at} of {flock} is missing, but read as {got}")
    command = ["qemu-img", "map", "--output=json", "-f", "raw"]
    for run in json.loads(
        subprocess.check_output([*command, *uris(c.run("show", flock)).values()])
    ):
        rest = without(missing, run["start"], run["start"] + run["length"])
        assert not run["zero"] or rest == missing, f"{flock} calls a hole zeros: {run}"


def await_filling(c, flock: str) -> None:
    def is_whole():
        shown = c.run("show", flock)
        return not any(state["missing_bytes"] for state in [shown, *shown["snapshots"]])

    assert until(is_whole, 180, 0.5), f"{flock} was not filled"
