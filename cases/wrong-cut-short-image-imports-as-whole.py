# Expected to fail: see the known issues in the README.
"""A qcow2, split VMDK or VHDX that is cut short is refused, and never imported with zeros in place of its data."""

import os
import struct
import subprocess
from pathlib import Path

from client_tools import SMALL, attempt
from cluster import cluster, same_image
from verdict import (
    CONTROL,
    conclude,
)


def in_last_table(path: Path) -> int:
    """An offset 4 KiB into a qcow2's last L2 table. The data that it maps lies behind it."""
    data = path.read_bytes()
    count, at = struct.unpack(">IQ", data[36:48])
    return (
        max(
            entry & 0x00FFFFFFFFFFFE00
            for entry in struct.unpack(f">{count}Q", data[at : at + 8 * count])
        )
        + 4096
    )


def check() -> tuple[bool, str]:
    with cluster(*SMALL) as c:
        large, small, seen = c.scratch / "large.raw", c.scratch / "small.raw", []
        small.write_bytes(os.urandom(2 << 20))
        with open(large, "wb") as file:
            file.write(os.urandom(1 << 20))
            file.seek(2100 << 20)
            file.write(os.urandom(16 << 20))
            file.truncate(2200 << 20)
        cases = [
            ("qcow2", large, "compat=1.1", "d.qcow2", in_last_table),
            (
                "vmdk",
                large,
                "subformat=twoGbMaxExtentSparse",
                "d-s002.vmdk",
                lambda path: path.stat().st_size - 32768,
            ),
            ("vhdx", small, "block_size=1M", "d.vhdx", lambda path: path.stat().st_size - 100),
        ]
        for kind, raw, options, part, length in cases:
            subprocess.run(
                [
                    "qemu-img",
                    "convert",
                    "-f",
                    "raw",
                    "-O",
                    kind,
                    "-o",
                    options,
                    raw,
                    c.scratch / f"d.{kind}",
                ],
                check=True,
            )
            whole, left = (c.scratch / part).stat().st_size, length(c.scratch / part)
            if not CONTROL:
                os.truncate(c.scratch / part, left)
            file = c.scratch / "flock.toml"
            file.write_text(
                f'name = "{kind}"\n[[vm]]\nname = "db"\ndisks = [{{ name = "root", image = "d.{kind}" }}]\n'
            )
            status, reply = attempt(c, "import", file, "east")
            if status:
                assert not CONTROL, reply
                continue
            c.run("export", f"east:{kind}", c.scratch / kind)
            if not same_image(raw, c.scratch / kind / "db/root.raw"):
                seen.append(f"{part} cut from {whole} to {left} bytes")
        return (
            not seen,
            f"imported with status 0 and wrong bytes: {'; '.join(seen)}"
            if seen
            else "each image came back whole, or was refused",
        )


conclude(check)
