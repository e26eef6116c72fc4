"""`disk add --image` takes a disk with 4,096-byte sectors, or names a step that the command has.

It tells the user to add a key of the flock file, which it does not read, and has no such option.
In the control the sectors have 512 bytes."""

import os
import struct
import subprocess

from partitioned_sites import ALL
from sites_by_hand import Sites, main
from verdict import shell

BYTES, START = 16 << 20, 1 << 20


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    sites.site("east", {"e1": ALL})
    sites.load("east", "f", {"a": os.urandom(4096)})
    sector, image = 512 if control else 4096, sites.home / "data.raw"
    entry = struct.pack("<4xB3xII", 0x83, START // sector, (BYTES - START) // sector)
    image.write_bytes(bytes(446) + entry.ljust(64, b"\0") + b"\x55\xaa")
    os.truncate(image, BYTES)
    blocks = (BYTES - START) // 4096
    shell("/sbin/mkfs.ext4", "-q", "-b", 4096, "-E", f"offset={START}", image, blocks)
    add = "disk", "add", "east:f", "a", "data", "--image", image
    is_taken, said = sites.attempt(*add)
    if is_taken:
        return True, "it was added"
    if "--sector-size" in subprocess.check_output([sites.program, *add[:2], "--help"], text=True):
        is_taken, said = sites.attempt(*add, "--sector-size", sector)
        return is_taken, f"with --sector-size: {said}"
    return "sector_size =" not in str(said), f"no option does this: {str(said).split('; ')[-1]}"


main(trial)
