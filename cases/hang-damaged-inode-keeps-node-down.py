# Expected to fail
"""A storage node with one flipped bit in one pack's inode starts, and gets that pack's chunks from its peers."""

import os
import re
import subprocess

from cluster import noise
from storage_site import main
from verdict import SetUpFailed, enter_namespace, shell, until

ACCESS_TIME = 8  # Its offset in an ext4 inode.


def flip_a_bit(image, inode):
    asked = f"stats -h\nimap <{inode}>\n"
    said = subprocess.run(
        ["debugfs", "-f", "-", image], input=asked, capture_output=True, text=True
    ).stdout
    block, offset = re.search(r"at block (\d+), offset (\w+)", said).groups()
    at = int(block) * int(re.search(r"Block size:\s+(\d+)", said)[1]) + int(offset, 16)
    with open(image, "r+b") as file:
        old = os.pread(file.fileno(), 1, at + ACCESS_TIME)
        os.pwrite(file.fileno(), bytes([old[0] ^ 1]), at + ACCESS_TIME)


def trial(sites, control):
    sites.mount_disk("s3", 256)
    sites.site("east", {"s1": "catalog,link,storage", "s2": "storage", "s3": "storage"})
    if not sites.try_import("f", noise(sites.home / "image", 4))[0]:
        raise SetUpFailed("the import failed")
    sites.settle("east")
    sites.stop("s3")
    data, image = sites.data("s3"), sites.home / "s3.img"
    inode = min((data / "store/packs").iterdir()).stat().st_ino
    shell("umount", data)
    if not control:
        flip_a_bit(image, inode)
    shell("mount", "-o", "loop,errors=continue", image, data)
    sites.start("s3")
    until(lambda: sites.exit_status("s3") is not None or sites.status("east")["healthy"], 60)
    if sites.exit_status("s3") is not None:
        return False, f"the node exits: {sites.log('s3').splitlines()[-1]}"
    status = sites.status("east")
    return status["healthy"], f"the node runs, and the site is {status['state']}"


enter_namespace()
main(trial)
