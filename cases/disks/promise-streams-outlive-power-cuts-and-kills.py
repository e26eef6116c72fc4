"""Streams whose folded journal entries were dropped unsynced keep what each acknowledgement promises.

Flushed writes outlive a power cut of every node. All writes outlive the loss of the host with one node, or with
every process. Needs root, for real file systems. In the control the guests flush every write, so nothing is dropped."""

import os
import random
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial

from cluster import uris
from nbd import Disk
from storage_site import StorageSites, main
from verdict import SetUpFailed, enter_namespace, need

STORAGE = ("s1", "s2", "s3")
MIB, DISK_MIB, VMS = 1 << 20, 24, ("a", "b")
ENDINGS = ("flush, power", "small flushes, power", "power", "host and node", "every process")
FILLER = os.urandom(MIB // 64) * 64

Write = tuple[int, bytes]


def stream(control: bool, ending: str, uri: str) -> tuple[list[Write], int]:
    """Returns the writes, and how many of them must outlive that ending."""
    writes: list[Write] = []

    def write(length: int, flushes: bool) -> None:
        writes.append((random.randrange(DISK_MIB), (os.urandom(64) + FILLER)[:length]))
        disk.write(writes[-1][0] * MIB, writes[-1][1])
        if flushes:
            disk.flush()

    with closing(Disk(uri, 120)) as disk:
        for _ in range(40):  # The nodes start their flush logs.
            write(4096, True)
        flushed = len(writes)
        for _ in range(random.randrange(70, 100)):
            write(MIB, control)
        for _ in range(3 if ending.startswith("small") else 0):
            write(4096, True)
        if ending.startswith("flush"):
            disk.flush()
    return writes, flushed if ending == "power" else len(writes)


def is_a_state(before: bytes, writes: list[Write], least: int, found: bytes) -> bool:
    state = bytearray(before)
    for count, (at, data) in enumerate(writes, 1):
        state[at * MIB : at * MIB + len(data)] = data
        if count >= least and state == found:
            return True
    return False


def are_up_but(s: StorageSites, lost: list[str]) -> bool:
    return all(node["up"] or node["name"] in lost for node in s.status("east")["nodes"])


def trial(s: StorageSites, control: bool) -> tuple[bool, str]:
    for name in STORAGE:
        s.mount_disk(name, 1024)
    s.site("east", {"e1": "catalog,link", "h1": "host"} | dict.fromkeys(STORAGE, "storage"))
    images = dict.fromkeys(VMS, bytes(DISK_MIB * MIB))
    s.load("east", "f", images)
    disks, with_parts, with_drops = uris(s.run("launch", "east:f", "--disks-only")), 0, 0
    for ending in ENDINGS:
        with ThreadPoolExecutor() as pool:
            streams = list(pool.map(partial(stream, control, ending), disks.values()))
        s.stop("h1")
        files = list(s.home.glob("s?/data/journal/*.parts/*"))
        with_parts += bool(files)
        with_drops += any(file.suffix == ".dropped" for file in files)
        lost = [random.choice(STORAGE)] if ending == "host and node" else []
        struck = lost or STORAGE
        s.cut_power(*struck) if ending.endswith("power") else s.stop(*struck)
        for name in {*struck, "h1"} - {*lost}:
            s.start(name)
        need(partial(are_up_but, s, lost), 120, "the nodes")
        is_launched, launched = s.attempt("launch", "east:f", "--disks-only", timeout=180)
        if not is_launched:
            return False, f"after `{ending}`: {launched}"
        disks = uris(launched)
        for ((vm, _), uri), (writes, least) in zip(disks.items(), streams, strict=True):
            with closing(Disk(uri, 120)) as disk:
                found = b"".join(disk.read(at * MIB, MIB) for at in range(DISK_MIB))
            if not is_a_state(images[vm], writes, least, found):
                return False, f"WRONG BYTES on {vm} after `{ending}`"
            images[vm] = found
        for name in lost:
            s.start(name)
        need(lambda: s.status("east")["healthy"], 120, "three copies")
    if not (control or with_parts):
        raise SetUpFailed("no stream was journalled in parts")
    return True, f"right after each ending; {with_parts} found parts, and {with_drops} dropped ones"


enter_namespace(own_network=False)
main(trial)
