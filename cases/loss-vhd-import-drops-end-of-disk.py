# Expected to fail: see the known issues in the README.
"""A VHD imports with every byte up to the size in its footer, whichever program made it, or is refused."""

import struct
import subprocess

from client_tools import SMALL, attempt
from cluster import cluster, noise
from verdict import (
    CONTROL,
    conclude,
)

MIB = 64


def geometry(sectors: int) -> bytes:
    """Cylinders, heads and sectors a track, as the VHD specification computes them. It rounds down."""
    per_track, tracks = 17, sectors // 17
    heads = max(4, (tracks + 1023) // 1024)
    for more in (31, 63):
        if tracks >= heads * 1024 or heads > 16:
            per_track, heads, tracks = more, 16, sectors // more
    return struct.pack(">HBB", tracks // heads, heads, per_track)


def check() -> tuple[bool, str]:
    with cluster(*SMALL) as c:
        raw, vhd, seen = noise(c.scratch / "disk.raw", MIB), c.scratch / "disk.vhd", []
        # VirtualBox makes dynamic ones, and Azure fixed ones. The control is the same file from Hyper-V.
        for flock, creator, kind in [
            ("virtualbox", b"vbox", "dynamic"),
            ("azure", b"wa\0\0", "fixed"),
        ]:
            subprocess.run(
                [
                    "qemu-img",
                    "convert",
                    "-f",
                    "raw",
                    "-O",
                    "vpc",
                    "-o",
                    f"force_size=on,subformat={kind}",
                    raw,
                    vhd,
                ],
                check=True,
            )
            data = bytearray(vhd.read_bytes())
            for at in [len(data) - 512] + [0] * (kind == "dynamic"):
                assert struct.unpack(">Q", data[at + 48 : at + 56])[0] == MIB << 20
                data[at + 28 : at + 32] = b"win " if CONTROL else creator
                data[at + 56 : at + 60] = geometry(MIB << 11)
                data[at + 64 : at + 68] = bytes(4)
                data[at + 64 : at + 68] = struct.pack(">I", ~sum(data[at : at + 512]) & 0xFFFFFFFF)
            vhd.write_bytes(data)
            file = c.scratch / "flock.toml"
            file.write_text(
                f'name = "{flock}"\n[[vm]]\nname = "db"\ndisks = [{{ name = "root", image = "disk.vhd" }}]\n'
            )
            status, reply = attempt(c, "import", file, "east")
            if status:
                assert not CONTROL and reply["code"] == "invalid", reply
                continue
            c.run("export", f"east:{flock}", c.scratch / flock)
            got = (c.scratch / flock / "db/root.raw").read_bytes()
            if got != raw.read_bytes():
                seen.append(
                    f"the {flock} VHD imported with status 0 but lost its last {(MIB << 20) - len(got)} bytes"
                )
        return not seen, "; ".join(seen) or "each VHD came back whole, or was refused"


conclude(check)
