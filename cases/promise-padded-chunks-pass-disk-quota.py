# Expected to fail: see the known issues in the README.
"""A project's open import must hold at most about twice its disk quota on each node, however its client packs the chunks."""

import os
import struct
import time

from api_calls import Api
from cluster import cluster
from handmade_imports import Import, Refused, data_id
from verdict import (
    CONTROL,
    conclude,
)

QUOTA, NODES = 1 << 20, 3


def packed(block, padding):
    """A zstd frame with one raw block, and then a skippable frame."""
    frame = (
        b"\x28\xb5\x2f\xfd\x60"
        + struct.pack("<H", len(block) - 256)
        + struct.pack("<I", len(block) << 3 | 1)[:3]
        + block
    )
    return frame + struct.pack("<II", 0x184D2A50, padding) + bytes(padding) if padding else frame


def trial(is_control):
    with cluster("--nodes", NODES, "--hosts", 1) as c:
        c.run("project", "set", "east", "acme", "--disk", "1MiB")
        upload, ending = (
            Import(Api(c.home, "east").credential("ops", "operator", "acme"), "shop"),
            "no upload was refused",
        )
        try:
            for span in range(5):
                blocks = {data_id(block): block for block in (os.urandom(4096) for _ in range(100))}
                chunks = {
                    chunk: packed(block, 0 if is_control else 126_000)
                    for chunk, block in blocks.items()
                }
                upload.leaf(
                    [(at, 1, chunk) for at, chunk in enumerate(blocks)], chunks, span, codec=b"\1"
                )
        except Refused as refusal:
            ending = f"then {refusal}"[:90]
        time.sleep(3)
        held = c.run("status", "east")["stored_bytes"] / NODES / QUOTA
        return (
            held < 3,
            f"the open import holds {held:.1f} times the disk quota on each node; {ending}",
        )


conclude(lambda: trial(CONTROL))
