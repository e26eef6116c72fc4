# Takes 3 minutes
"""With the link cut, an arriving disk whose top page is here goes on taking writes of whole blocks, however many."""

import os
import struct
from pathlib import Path

from cluster import cluster
from nbd import Disk
from verdict import CONTROL, conclude, need

BLOCK, SPAN, SIZE, WRITES, AT_ONCE = 4096, 4 << 20, 16 << 30, 1 << 21, 128
# These take as much of the map as writes of data do, and no space.
WRITE_ZEROES = 6


def is_sent_back_whole(c, image: Path, marks: dict[int, bytes]) -> bool:
    c.dev("link", "heal")
    c.run("link", "cap", "east", "west", "off")
    c.run("snapshot", "west:shop@late", timeout=300)
    need(lambda: all(job["ended"] for job in c.run("job", "ls", "west")["jobs"]), 300, "the move")
    c.run("copy", "west:shop@late", "east", timeout=300)
    c.run("export", "east:shop@late", out := c.scratch / "out", timeout=300)
    with open(next(out.glob("*/*.raw")), "rb") as copy, open(image, "rb") as first:
        kept = {at: os.pread(first.fileno(), BLOCK, at) for at in range(BLOCK, SIZE, SPAN)}
        return all(os.pread(copy.fileno(), BLOCK, at) == it for at, it in (kept | marks).items())


def check():
    with cluster(
        "--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--rtt", "10ms", "--cache", "64MiB"
    ) as c:
        with open(image := c.scratch / "db.raw", "wb") as file:
            for offset in range(0, SIZE, SPAN):
                os.pwrite(file.fileno(), os.urandom(BLOCK), offset + BLOCK)
            file.truncate(SIZE)
        c.load("east", "shop", {"db": {"root": image}}, "first")
        c.run("link", "cap", "east", "west", "100kbit")
        c.run("move", "east:shop", "west", "--disks-only")
        disk = Disk(c.disks("west:shop")[0], 60)
        disk.read(0, 2 * BLOCK)
        if CONTROL:
            c.run("link", "cap", "east", "west", "off")
        else:
            c.dev("link", "cut")
        # They end up in the oldest patches, where the loop below leaves them alone.
        marks = {at + 3 * BLOCK: os.urandom(BLOCK) for at in range(0, SIZE, SIZE // 8)}
        for at, mark in marks.items():
            disk.write(at, mark)
        for done in range(0, WRITES, AT_ONCE):
            offsets = (n * (SIZE // WRITES) for n in range(done, done + AT_ONCE))
            heads = (
                struct.pack(">IHHQQI", 0x25609513, 0, WRITE_ZEROES, at, at, BLOCK) for at in offsets
            )
            try:
                disk.sock.sendall(b"".join(heads))
                if any(
                    error for _, error, _ in struct.iter_unpack(">IIQ", disk._take(16 * AT_ONCE))
                ):
                    return False, f"a write failed after {done}"
            except TimeoutError:
                print((c.home / "west-host-1/log").read_text().splitlines()[-1])
                return False, f"after {done} writes of whole blocks, the next got no answer in 60 s"
        if any(disk.read(at, BLOCK) != mark for at, mark in marks.items()):
            return False, "a write read back wrong"
        if not is_sent_back_whole(c, image, marks):
            return False, "a snapshot of those writes was copied or exported wrong"
        return True, f"all {WRITES} writes were answered"


conclude(check)
