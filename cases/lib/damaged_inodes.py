"""Spoils the checksums of inodes on a node's own ext4 disk. Their files cannot be opened, renamed or deleted."""

import os
import re
import subprocess

from storage_site import StorageSites
from verdict import shell, until

ACCESS_TIME = 8  # Its offset in an ext4 inode.


def _flip_a_bit(image, inode):
    asked = f"stats -h\nimap <{inode}>\n"
    said = subprocess.run(
        ["debugfs", "-f", "-", image], input=asked, capture_output=True, text=True
    ).stdout
    block, offset = re.search(r"at block (\d+), offset (\w+)", said).groups()
    at = int(block) * int(re.search(r"Block size:\s+(\d+)", said)[1]) + int(offset, 16)
    with open(image, "r+b") as file:
        old = os.pread(file.fileno(), 1, at + ACCESS_TIME)
        os.pwrite(file.fileno(), bytes([old[0] ^ 1]), at + ACCESS_TIME)


def start_with_flipped_bits(sites: StorageSites, name: str, inodes: list[int]) -> None:
    """Starts a stopped node. Flipping the same inodes again mends them."""
    data, image = sites.data(name), sites.home / f"{name}.img"
    shell("umount", data)
    for inode in inodes:
        _flip_a_bit(image, inode)
    shell("mount", "-o", "loop,errors=continue", image, data)
    sites.start(name)


def rejoins(sites: StorageSites, name: str) -> tuple[bool, str]:
    """Whether the node keeps running and east becomes healthy, and what was seen."""
    until(lambda: sites.exit_status(name) is not None or sites.status("east")["healthy"], 60)
    if sites.exit_status(name) is not None:
        return False, f"the node exits: {sites.log(name).splitlines()[-1]}"
    status = sites.status("east")
    return status["healthy"], f"the node runs, and the site is {status['state']}"
