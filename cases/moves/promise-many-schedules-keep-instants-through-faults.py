"""Among many schedules, every copy is one instant and outlasts collection, while catalog and link nodes are
paused and killed at both sites.

A guest writes each number to one disk and then to another, on two hosts. A third disk is written now and then, so
cuts find it idle, and it is folded between them. In the control no node fails."""

import os
import signal
import threading
import time

from cluster import cluster, uris
from nbd import Disk
from two_sites import block, make, snapshots
from verdict import CONTROL, conclude, need

OTHERS, RARE = 51, 25
os.environ["FLOCKSHIFT_PROJECT"] = "acme"


def number_on(uri: str) -> int:
    return int(Disk(uri).read(0, 4096).rstrip(b"."))


def write(disks: list[Disk], flushed: list[int], ended: threading.Event) -> None:
    while not ended.wait(0.05):
        number = flushed[0] + 1
        for disk in disks[: 3 if number % RARE == 0 else 2]:
            disk.write(0, block(str(number)))
            disk.flush()
        flushed[0] = number


def check():
    with cluster("--nodes", 3, "--hosts", 2, "--link-nodes", 3, "--rtt", "10ms") as c:

        def await_copy():
            known = snapshots(c, "west:shop")
            need(
                lambda: len(set(snapshots(c, "west:shop")) - set(known)) > 1, 180, "two copies", 0.5
            )

        make(c, vms="abc", mib=1)
        for number in range(OTHERS):
            make(c, f"other{number}", mib=1)
            c.run("protect", f"east:other{number}", "west", "--every", "1h")
        disks = [Disk(uri) for uri in uris(c.run("launch", "east:shop", "--disks-only")).values()]
        for disk in disks:
            disk.write(0, block("0"))
            disk.flush()
        flushed, ended = [0], threading.Event()
        guest = threading.Thread(target=write, args=(disks, flushed, ended), daemon=True)
        guest.start()
        c.run("protect", "east:shop", "west", "--every", "1s", "--keep-last", 200)
        await_copy()
        for east, west in zip(c.nodes("east", "link"), c.nodes("west", "link"), strict=True):
            if not CONTROL:
                for node in east, west:
                    os.kill(node["pid"], signal.SIGSTOP)
                time.sleep(2.5)
                os.kill(east["pid"], signal.SIGCONT)
                c.kill(west)
                c.dev("start", west["name"])
            await_copy()
        need(guest.is_alive, 0, "the guest to go on writing")
        ended.set()
        guest.join()

        began = time.monotonic()

        def is_covered():
            passed = time.monotonic() - began
            return c.run("show", "west:shop")["protection"]["age_s"] < passed

        need(is_covered, 120, "a copy of the last write", 0.5)
        c.run("protect", "east:shop", "--off")
        for site in "east", "east", "west", "west":
            need(lambda site=site: c.works("gc", site), 120, "a collection", 1)
        seen = []
        for at, name in enumerate(snapshots(c, "west:shop")):
            clone = c.run("launch", f"west:shop@{name}", "--as", f"c{at}", "--disks-only")
            first, second, rare = map(number_on, uris(clone).values())
            could_be = {(n - 1) // RARE * RARE for n in (max(first, 1), second + 1)}
            if first - second not in (0, 1) or rare not in could_be:
                return False, f"{name} has {first}, {second} and {rare}, which is no instant"
            seen.append(first)
        for name in snapshots(c, "east:shop"):
            if not c.run("verify", f"east:shop@{name}")["ok"]:
                return False, f"east's {name} is not whole"
        is_right = seen == sorted(seen) and seen[-1] == flushed[0]
        return is_right, f"{len(seen)} copies have the writes {seen}, of {flushed[0]}"


conclude(check)
