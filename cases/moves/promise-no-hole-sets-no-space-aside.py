"""A write to a range that was zeroed with NO_HOLE does not fail for lack of space, as the NBD protocol has it."""

import os
import struct

from cluster import uris
from nbd import Disk, NbdError
from sites_by_hand import main
from small_disks import own_disk, unmounting
from verdict import enter_namespace

MIB, WRITE_ZEROES, NO_HOLE = 1 << 20, 6, 2

enter_namespace()


def trial(sites, control):
    for name in "s1", "s2", "s3":
        own_disk(sites, name, 2048 if control else 256)
    sites.site(
        "east", {"e1": "catalog,link,host", "s1": "storage", "s2": "storage", "s3": "storage"}
    )
    sites.load("east", "shop", {"a": bytes(320 * MIB)})
    disk = Disk(uris(sites.run("launch", "east:shop", "--disks-only"))["a", "root"])
    disk.write(0, b"there is room")
    disk.sock.sendall(struct.pack(">IHHQQI", 0x25609513, NO_HOLE, WRITE_ZEROES, 1, 0, disk.size))
    if error := struct.unpack(">IIQ", disk.sock.recv(16))[1]:
        return True, f"the zeroing was refused with error {error}"
    try:
        for offset in range(0, disk.size, MIB):
            disk.write(offset, os.urandom(MIB))
    except NbdError as error:
        return False, f"the zeroing succeeded, and a write then got {error}"
    return True, "every write succeeded"


main(unmounting(trial))
