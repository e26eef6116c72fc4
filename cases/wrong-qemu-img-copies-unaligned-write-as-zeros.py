# Expected to fail: see the README's known issues.
"""`qemu-img convert` of a live disk has every flushed write, also one that is not aligned to a sector.
NBD asks that block status comes in multiples of 512 bytes. In the control the write is a whole sector."""

import os
import subprocess

from cluster import uris
from nbd import Disk
from sites_by_hand import main


def trial(s, control):
    s.site("east", {"e": "catalog,link,storage,host"})
    truth = bytearray(1 << 20)
    s.load("east", "f", {"vm": bytes(truth)})
    (uri,) = uris(s.run("launch", "east:f", "--disks-only")).values()
    disk = Disk(uri, 30)
    at, length = (0, 512) if control else (446, 66)  # A partition table.
    truth[at : at + length] = os.urandom(length)
    disk.write(at, truth[at : at + length])
    disk.flush()
    copy = s.home / "copy.raw"
    subprocess.run(["qemu-img", "convert", "-f", "raw", "-O", "raw", uri, copy], check=True)
    copied = copy.read_bytes()
    return copied == truth, (
        f"a read has the write: {disk.read(0, 512) == truth[:512]}; "
        f"the copy has it: {copied == truth}; the copy is all zeros: {not any(copied)}"
    )


main(trial)
