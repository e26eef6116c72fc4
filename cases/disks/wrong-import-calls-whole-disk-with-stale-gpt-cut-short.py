"""A whole disk is imported if its MBR's partitions fit, whatever an earlier GPT has left behind it.

With no protective entry in the MBR, Linux and blkid ignore that GPT. In the control it is wiped."""

import os
import struct
import zlib

from partitioned_sites import ALL
from sites_by_hand import Sites, main

BYTES = 8 << 20
OLD_LAST = 2 * BYTES // 512 - 1


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    sites.site("east", {"e1": ALL})
    entries = (os.urandom(32) + struct.pack("<QQ", 2048, OLD_LAST - 33)).ljust(128 * 128, b"\0")
    place = (1, OLD_LAST, 34, OLD_LAST - 33, os.urandom(16), 2, 128, 128, zlib.crc32(entries))
    header = bytearray(struct.pack("<8sIIQ4Q16sQIII", b"EFI PART", 0x10000, 92, 0, *place))
    struct.pack_into("<I", header, 16, zlib.crc32(header))
    entry = struct.pack("<B3xB3xII", 0x80, 0x83, 2048, BYTES // 512 - 2048)
    mbr = bytes(446) + entry.ljust(64, b"\0") + b"\x55\xaa"
    stale = b"" if control else header.ljust(512, b"\0") + entries
    disk = (mbr + stale).ljust(1 << 20, b"\0") + os.urandom(BYTES - (1 << 20))
    (sites.home / "root.raw").write_bytes(disk)
    (sites.home / "f.toml").write_text(
        'name = "f"\n[[vm]]\nname = "a"\ndisks = [{ name = "root", image = "root.raw" }]\n'
    )
    is_taken, said = sites.attempt("import", "f.toml", "east", "--snapshot", "one")
    if not is_taken:
        return False, f"refused: {str(said).split('/')[-1]}"
    return sites.export("east:f@one")["a"] == disk, "it was imported"


main(trial)
