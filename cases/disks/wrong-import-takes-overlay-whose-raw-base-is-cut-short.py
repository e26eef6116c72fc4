"""A raw file that ends before its partitions do is refused also as the backing file of an overlay.

In the control the base is whole."""

import os
import struct

from partitioned_sites import ALL
from sites_by_hand import Sites, main
from verdict import shell

BYTES = 8 << 20


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    sites.site("east", {"e1": ALL})
    entry = struct.pack("<B3xB3xII", 0x80, 0x83, 2048, BYTES // 512 - 2048)
    disk = bytes(446) + entry.ljust(64, b"\0") + b"\x55\xaa" + os.urandom(BYTES - 512)
    base, top = sites.home / "base.raw", sites.home / "top.qcow2"
    base.write_bytes(disk)
    shell("qemu-img", "create", "-f", "qcow2", "-b", base, "-F", "raw", top)
    if not control:
        os.truncate(base, BYTES // 2)
    (sites.home / "f.toml").write_text(
        'name = "f"\n[[vm]]\nname = "a"\ndisks = [{ name = "root", image = "top.qcow2" }]\n'
    )
    is_taken, said = sites.attempt("import", "f.toml", "east", "--snapshot", "one")
    if not is_taken:
        return not control and "base.raw" in str(said), f"refused: {said}"
    is_whole = sites.export("east:f@one")["a"] == disk
    return is_whole, f"the import succeeded, and the disk is whole: {is_whole}"


main(trial)
