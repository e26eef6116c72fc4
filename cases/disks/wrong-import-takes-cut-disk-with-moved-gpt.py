"""A raw file that ends before its partitions do is refused, wherever its GPT keeps its entries.

They are 1 MiB in, as `sgdisk -j 2048` puts them to leave room for a boot loader, and half of the file
is missing. In the control they follow the header."""

import os
import struct
import zlib

from partitioned_sites import ALL
from sites_by_hand import Sites, main

BYTES = 32 << 20
LAST = BYTES // 512 - 1


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    sites.site("east", {"e1": ALL})
    at = 2 if control else 2048
    entries = (os.urandom(32) + struct.pack("<QQ", 4096, LAST - 33)).ljust(128 * 128, b"\0")
    place = (1, LAST, 4096, LAST - 33, os.urandom(16), at, 128, 128, zlib.crc32(entries))
    header = bytearray(struct.pack("<8sIIQ4Q16sQIII", b"EFI PART", 0x10000, 92, 0, *place))
    struct.pack_into("<I", header, 16, zlib.crc32(header))
    mbr = bytes(446) + struct.pack("<4xB3xII", 0xEE, 1, LAST).ljust(64, b"\0") + b"\x55\xaa"
    disk = ((mbr + header).ljust(at * 512, b"\0") + entries).ljust(BYTES // 2, b"\0")
    (sites.home / "root.raw").write_bytes(disk)
    (sites.home / "f.toml").write_text(
        'name = "f"\n[[vm]]\nname = "a"\ndisks = [{ name = "root", image = "root.raw" }]\n'
    )
    is_taken, said = sites.attempt("import", "f.toml", "east", "--snapshot", "one")
    if is_taken:
        return False, f"imported {len(disk)} bytes of a disk of {BYTES}"
    return "cut short" in str(said), f"refused: {said}"


main(trial)
