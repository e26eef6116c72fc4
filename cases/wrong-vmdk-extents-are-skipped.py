# Expected to fail: see the known issues in the README.
"""A VMDK whose descriptor has ZERO, RDONLY or NOACCESS extents, an empty line before an extent, or
an extent that ends early, imports with every byte at its place, or is refused."""

import os

from client_tools import SMALL
from cluster import cluster
from image_files import imported
from verdict import (
    CONTROL,
    conclude,
)

MIB = 1 << 20


def check() -> tuple[bool, str]:
    with cluster(*SMALL) as c:
        first, middle, last = (os.urandom(MIB) for _ in range(3))
        for number, body in enumerate(
            [first, middle, last, bytes(MIB), bytes(MIB // 2) + middle], 1
        ):
            (c.scratch / f"disk-f00{number}.vmdk").write_bytes(body)
        (c.scratch / "disk-f006.vmdk").write_bytes(bytes(MIB // 2) + middle[: MIB // 2])
        # The middle extent's line, the same disk written plainly, and what the middle holds.
        plain = 'RW 2048 FLAT "disk-f002.vmdk" 0'
        cases = {
            "ZERO": ("RW 2048 ZERO", 'RW 2048 FLAT "disk-f004.vmdk" 0', bytes(MIB)),
            "RDONLY": ('RDONLY 2048 FLAT "disk-f002.vmdk" 0', plain, middle),
            "NOACCESS": ('NOACCESS 2048 FLAT "disk-f002.vmdk" 0', plain, middle),
            "empty line before": ("\n" + plain, plain, middle),
            "cut short past an offset": (
                'RW 2048 FLAT "disk-f006.vmdk" 1024',
                'RW 2048 FLAT "disk-f005.vmdk" 1024',
                middle,
            ),
        }
        faults = []
        for name, (line, control, holds) in cases.items():
            descriptor = c.scratch / "disk.vmdk"
            descriptor.write_text(
                "\n".join(
                    [
                        "# Disk DescriptorFile",
                        "version=1",
                        "CID=1a2b3c4d",
                        "parentCID=ffffffff",
                        'createType="twoGbMaxExtentFlat"',
                        "",
                        "# Extent description",
                        'RW 2048 FLAT "disk-f001.vmdk" 0',
                        control if CONTROL else line,
                        'RW 2048 FLAT "disk-f003.vmdk" 0',
                        "",
                        'ddb.adapterType = "lsilogic"',
                        "",
                    ]
                )
            )
            disk, error = imported(c, descriptor)
            if disk is None and CONTROL:
                raise RuntimeError(f"the plain form was refused: {error}")
            if disk is not None and disk != first + holds + last:
                faults.append(
                    f"{name}: {len(disk) / MIB:g} MiB for 3, with the last extent at {disk.find(last) / MIB:g} MiB"
                )
        if faults:
            return False, "imported with status 0 and wrong bytes: " + "; ".join(faults)
        return True, "each VMDK was exact or refused"


conclude(check)
