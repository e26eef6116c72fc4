"""A guest that copies or rearranges its own data sends under 15% of it again, on a disk that holds several times as much.

The control copies it in one piece, which makes the same chunks."""

import os
import random

from cluster import cluster, noise
from nbd import Disk
from verdict import CONTROL, report

KIB, MIB = 1 << 10, 1 << 20
HELD, MOVED = 256 * MIB, 32 * MIB


def pieces(data, lengths):
    at = 0
    while at < len(data):
        yield data[at : (at := at + random.choice(lengths))]


def shuffled(data, lengths):
    return b"".join(sorted(pieces(data, lengths), key=lambda _: random.random()))


def with_gaps(data):
    return b"".join(it + bytes(4 * KIB) for it in pieces(data, range(4 * KIB, 64 * KIB, 4 * KIB)))


# Where the data lies, where it goes, and in what shape.
KINDS = {
    "gathered": (40 * MIB, HELD, lambda data: shuffled(data, [32 * KIB])),
    "small files": (200 * MIB, HELD + MOVED, with_gaps),
    "blocks in place": (120 * MIB, 120 * MIB, lambda data: shuffled(data, [4 * KIB])),
}


def main():
    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "20ms", "--link", "300mbit") as c:
        vms = {"vm": {"root": (image := noise(c.scratch / "disk.raw", HELD // MIB))}}
        os.truncate(image, HELD + 3 * MOVED)
        c.load("east", "shop", vms, "base")
        c.run("copy", "east:shop@base", "west")
        c.run("launch", "east:shop", "--disks-only")
        disk, shares = Disk(c.disks("east:shop")[0]), {}
        for number, (kind, (source, target, reshape)) in enumerate(KINDS.items()):
            data = b"".join(disk.read(source + at, MIB) for at in range(0, MOVED, MIB))
            data = data if CONTROL else reshape(data)
            for at in range(0, len(data), MIB):
                disk.write(target + at, data[at : at + MIB])
            with image.open("r+b") as file:
                os.pwrite(file.fileno(), data, target)
            c.run("snapshot", f"east:shop@s{number}")
            before = c.link_bytes()
            c.run("copy", f"east:shop@s{number}", "west")
            shares[kind] = round((c.link_bytes() - before) / MOVED, 3)
        c.check(f"west:shop@s{number}", vms)
        return int(max(shares.values()) > 0.15), f"the shares that crossed again: {shares}"


report(main)
