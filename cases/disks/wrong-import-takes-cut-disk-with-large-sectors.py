"""A raw file that ends before its partitions do is refused, also if its MBR counts sectors of 4,096 bytes.

Half of the file is missing. In the control the sectors have 512 bytes."""

import os
import struct

from partitioned_sites import ALL
from sites_by_hand import Sites, main
from verdict import shell

BYTES, START = 32 << 20, 1 << 20


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    sites.site("east", {"e1": ALL})
    sector, image = 512 if control else 4096, sites.home / "root.raw"
    entry = struct.pack("<B3xB3xII", 0x80, 0x83, START // sector, (BYTES - START) // sector)
    image.write_bytes(bytes(446) + entry.ljust(64, b"\0") + b"\x55\xaa")
    os.truncate(image, BYTES)
    blocks = (BYTES - START) // 4096
    shell("/sbin/mkfs.ext4", "-q", "-b", 4096, "-E", f"offset={START}", image, blocks)
    os.truncate(image, BYTES // 2)
    disk = f'{{ name = "root", image = "root.raw", sector_size = {sector} }}'
    (sites.home / "f.toml").write_text(f'name = "f"\n[[vm]]\nname = "a"\ndisks = [{disk}]\n')
    is_taken, said = sites.attempt("import", "f.toml", "east", "--snapshot", "one")
    if is_taken:
        return False, f"imported {BYTES // 2} bytes of a disk whose partition ends at {BYTES}"
    return "cut short" in str(said), f"refused: {said}"


main(trial)
