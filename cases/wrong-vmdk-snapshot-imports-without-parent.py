# Expected to fail: see the known issues in the README.
"""A VMDK that holds only the differences from a parent is flattened with that parent or refused,
also when it names the parent by id alone, as VirtualBox's snapshots and linked clones do."""

import os
import re
import subprocess
from pathlib import Path

from client_tools import SMALL
from cluster import cluster
from image_files import imported
from verdict import (
    CONTROL,
    conclude,
)

MIB = 1 << 20
DESCRIPTOR = slice(512, 21 * 512)
NO_ID, BASE_ID, CHILD_ID = ("{0}{0}-{0}-{0}-{0}-{0}{0}{0}".format(digit * 4) for digit in "012")


def descriptor(image: Path) -> str:
    return image.read_bytes()[DESCRIPTOR].rstrip(b"\0").decode()


def with_descriptor(image: Path, text: str, out: Path) -> Path:
    body = bytearray(image.read_bytes())
    body[DESCRIPTOR] = text.encode().ljust(20 * 512, b"\0")
    out.write_bytes(body)
    return out


def ids(own: str, parent: str) -> str:
    return f'ddb.uuid.image="{own}"\nddb.uuid.parent="{parent}"\n'


def check() -> tuple[bool, str]:
    with cluster(*SMALL) as c:
        was = os.urandom(8 * MIB)
        now = was[:MIB] + b"\7" * 65536 + was[MIB + 65536 :]
        (c.scratch / "base.raw").write_bytes(was)
        make = """qemu-img convert -f raw -O vmdk base.raw base.vmdk
            qemu-img create -f vmdk -b base.vmdk -F vmdk child.vmdk
            qemu-io -f vmdk -c 'write -P 7 1M 64k' child.vmdk"""
        subprocess.run(["sh", "-ec", make], cwd=c.scratch, check=True, capture_output=True)
        base, child = c.scratch / "base.vmdk", c.scratch / "child.vmdk"
        with_descriptor(base, descriptor(base) + ids(BASE_ID, NO_ID), base)
        if imported(c, base)[0] != was:
            return (
                False,
                "a VMDK whose parent's id is all zeros, and so has none, did not import exactly",
            )

        named = descriptor(child)
        unnamed = re.sub(r"parentFileNameHint=.*\n", "", named)
        cases = {
            "ddb.uuid.parent": re.sub(r"parentCID=.*", "parentCID=ffffffff", unnamed)
            + ids(CHILD_ID, BASE_ID),
            "parentCID": unnamed,
        }
        faults = []
        for name, text in cases.items():
            disk, error = imported(
                c, with_descriptor(child, named if CONTROL else text, c.scratch / "snapshot.vmdk")
            )
            if disk is None and CONTROL:
                raise RuntimeError(f"the child that names its parent's file was refused: {error}")
            if disk is not None and disk != now:
                zeros = sum(disk[at : at + 4096] == bytes(4096) for at in range(0, len(disk), 4096))
                faults.append(
                    f"parent given by {name}: {zeros} of {len(now) // 4096} blocks are zeros"
                )
        if faults:
            return False, "imported with status 0: " + "; ".join(faults)
        return True, "each child was flattened exactly or refused"


conclude(check)
