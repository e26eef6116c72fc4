"""Guests that overwrite the same few blocks do not leave a nearly empty site full for good. Once `gc` has run, their
flock can be snapshotted. Needs a mount namespace.

In the control one guest makes all the writes."""

# Takes 2 minutes

import os
import shutil
from contextlib import suppress

from cluster import uris
from nbd import Disk, NbdError
from sites_by_hand import main
from small_disks import own_disk, unmounting
from verdict import enter_namespace, until

MIB, STEP = 1 << 20, 128 << 10
STORES, DISK_MIB, GUESTS = ["s1", "s2", "s3"], 640, 4


def trial(s, control):
    data = next(own_disk(s, name, DISK_MIB) for name in STORES)
    s.site("east", {"c": "catalog,link", "h": "host", **dict.fromkeys(STORES, "storage")})
    s.load("east", "f", {f"vm{n}": os.urandom(MIB) for n in range(GUESTS)})
    disks = [Disk(uri, 60) for uri in uris(s.run("launch", "east:f", "--disks-only")).values()]
    block, written = os.urandom(STEP), 0
    with suppress(NbdError):
        while written < 800 * MIB:
            disk = disks[0 if control else written // STEP % GUESTS]
            disk.write(0, written.to_bytes(8, "big") + block[8:])
            written += STEP
    for disk in disks:
        disk.close()
    replies = []

    def is_saved():
        s.run("gc", "east")
        replies.append(s.attempt("snapshot", f"east:f@try{len(replies)}"))
        return replies[-1][0]

    # An idle disk gives its segment up after a minute.
    saved = bool(until(is_saved, 100, 5))
    journals = sum(it.stat().st_size for it in data.glob("journal/*"))
    return saved, (
        f"{written // MIB} MiB written; each node has {s.status('east')['stored_bytes'] // 3 // MIB} MiB of "
        f"chunks, {journals // MIB} MiB of journals and {shutil.disk_usage(data).free // MIB} MiB free; "
        f"snapshot: {saved or replies[-1][1]}; stop: {s.attempt('stop', 'east:f')}"
    )


enter_namespace(own_network=False)
main(unmounting(trial))
