"""Journals leave the room that their folds need, also if there are many and each is under 1 MiB. So a flock that has
only overwritten one block of each disk can be snapshotted. Needs a mount namespace.

In the control four guests make the same writes."""

import os
import shutil
from contextlib import suppress

from cluster import uris
from nbd import Disk, NbdError
from sites_by_hand import Sites, main
from small_disks import own_disk, unmounting
from verdict import enter_namespace, until

MIB, STEP = 1 << 20, 128 << 10
GUESTS, FREE = 200, 160 * MIB


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    data = own_disk(s, "s1", 640)
    s.site("east", {"c": "catalog,link", "h": "host", "s1": "storage"})
    s.load("east", "f", {f"vm{n}": bytes(STEP) for n in range(4 if control else GUESTS)})
    disks = [Disk(uri, 60) for uri in uris(s.run("launch", "east:f", "--disks-only")).values()]
    with open(data / "filler", "wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(data).free - FREE)
    block = os.urandom(STEP)
    for number in range(7 * GUESTS):
        with suppress(NbdError):
            disks[number % len(disks)].write(0, block)
    left = shutil.disk_usage(data).free
    for disk in disks:
        disk.close()
    replies: list[tuple[bool, object]] = []

    def is_saved() -> bool:
        s.attempt("gc", "east", timeout=30)
        replies.append(s.attempt("snapshot", f"east:f@try{len(replies)}", timeout=30))
        return replies[-1][0]

    saved = bool(until(is_saved, 40, 5))
    return saved, (
        f"journals left {left // MIB} MiB free; snapshot: {saved or replies[-1][1]}; "
        f"stop: {s.attempt('stop', 'east:f', timeout=30)}"
    )


enter_namespace(own_network=False)
main(unmounting(trial))
