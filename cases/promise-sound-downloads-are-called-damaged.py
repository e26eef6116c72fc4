# Expected to fail: see the known issues in the README.
"""A whole gzip file with bytes after its end, and a zip in Deflate64, import exactly, or are refused
without being called damaged."""

import gzip
import os
import struct
import zlib

from client_tools import SMALL
from cluster import cluster
from image_files import imported
from verdict import (
    CONTROL,
    conclude,
)


def zipped(name: bytes, disk: bytes, method: int) -> bytes:
    """Stored blocks are the same in Deflate (method 8) and Deflate64 (9)."""
    packer = zlib.compressobj(0, wbits=-15)
    body = packer.compress(disk) + packer.flush()
    fields = struct.pack(
        "<HHHHHIIIHH", 21, 0, method, 0, 33, zlib.crc32(disk), len(body), len(disk), len(name), 0
    )
    member = b"PK\3\4" + fields + name + body
    listing = b"PK\1\2\x15\0" + fields + bytes(14) + name
    return (
        member
        + listing
        + b"PK\5\6"
        + struct.pack("<HHHHIIH", 0, 0, 1, 1, len(listing), len(member), 0)
    )


def check() -> tuple[bool, str]:
    with cluster(*SMALL) as c:
        disk = os.urandom(1 << 20)
        files = {
            "signed.img.gz": gzip.compress(disk)
            + (b"" if CONTROL else b"# a signature of the file\n"),
            "padded.img.gz": gzip.compress(disk) + (b"" if CONTROL else bytes(700)),
            "explorer.zip": zipped(b"disk.raw", disk, 8 if CONTROL else 9),
        }
        faults = []
        for name, body in files.items():
            (c.scratch / name).write_bytes(body)
            held, error = imported(c, c.scratch / name)
            if held != disk and (held is not None or CONTROL or "damaged" in error):
                faults.append(f"{name}: {error.split(name)[-1][2:] or 'wrong bytes'}")
        return not faults, " | ".join(
            faults
        ) or "each file was exact or refused with its true cause"


conclude(check)
