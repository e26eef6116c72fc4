"""A running disk whose last snapshot had no writes to store, and worn bundles to take apart."""

import os
import random

from nbd import Disk
from salvaged import BLOCK, MIB
from sites_by_hand import Sites

SIZE = 128 * MIB


def launch(sites: Sites) -> bytearray:
    """Serves east:shop, and returns its bytes."""
    truth = bytearray(os.urandom(SIZE))
    sites.site("east", {"e1": "catalog,link,storage,host"})
    sites.load("east", "shop", {"a": bytes(truth)})
    sites.run("launch", "east:shop", "--disks-only")
    return truth


def wear(sites: Sites, disk: Disk, truth: bytearray, writes_again: bool) -> None:
    """Takes the snapshots `two`, `three` and `four`. Before the last, the guest may only read."""

    def write(blocks: list[int]) -> None:
        for at in (block * BLOCK for block in blocks):
            truth[at : at + BLOCK] = data = os.urandom(BLOCK)
            disk.write(at, data)
        disk.flush()

    scattered = random.Random(1).sample(range(0, SIZE // BLOCK, 2), 4000)
    write(scattered)
    sites.run("snapshot", "east:shop@two")
    write(scattered[::2])
    sites.run("snapshot", "east:shop@three")
    disk.read(0, MIB)
    if writes_again:
        write([1])
    sites.run("snapshot", "east:shop@four")
