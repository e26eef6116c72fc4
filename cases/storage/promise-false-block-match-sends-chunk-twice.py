"""With no fault, no chunk crosses twice because one of its blocks has the same short hash as a block that west holds."""

import hashlib
import os

from cluster import cluster
from two_sites import exported
from verdict import (
    CONTROL,
    conclude,
)

# The blocks of each pair differ, and agree in the low three bytes of their XXH3. Any 6,000 blocks have such a pair.
PAIRS = [
    (1074, 4133), (1924, 4794), (5484, 7850), (1537, 9204), (445, 11934), (3466, 12089), (12093, 13076), (1779, 13129),
    (824, 14897), (6339, 15022), (8053, 16186), (16122, 17084), (2779, 17567), (12327, 20473), (14514, 20972), (9924, 21343),
    (17241, 22737), (16520, 23061), (15633, 23607), (20463, 23896), (3531, 23927), (13715, 24031), (13394, 24238), (11213, 28846),
    (3668, 28925), (7387, 29047), (28054, 30239), (10468, 30589), (17279, 31317), (10169, 31895), (18801, 32073), (25792, 32149),
]  # fmt: skip
MIB = 1 << 20


def block(seed):
    return hashlib.shake_128(str(seed).encode()).digest(4096)


def scenario():
    with cluster("--nodes", 3, "--hosts", 1, "--link", "100mbit") as c:
        # Two disks of one family. Each MiB has 256 KiB of its own, with one block of a pair in the middle.
        held = bytearray(os.urandom(len(PAIRS) * MIB))
        sent = bytearray(held)
        for n, (one, other) in enumerate(PAIRS):
            at = n * MIB + MIB // 2
            sent[at - MIB // 8 : at + MIB // 8] = os.urandom(MIB // 4)
            held[at : at + 4096], sent[at : at + 4096] = (
                block(one),
                block(-other if CONTROL else other),
            )
        for site, flock, data in ("west", "old", held), ("east", "shop", sent):
            (c.scratch / "image.raw").write_bytes(data)
            c.load(site, flock, {"a": {"d": c.scratch / "image.raw"}}, "base")
        view = c.run("job", "wait", c.run("copy", "east:shop@base", "west")["job"])
        is_exact = exported(c, "west:shop@base") == sent
        return is_exact and view["chunks_sent_again"] == 0, (
            f"{view['chunks_sent_again']} of {view['chunks_sent']} chunks crossed again, {view['link_bytes']:,} bytes crossed "
            f"for {len(PAIRS) * MIB // 4:,} new ones, and the copy is {'exact' if is_exact else 'WRONG'}"
        )


conclude(scenario)
