"""Guests that overwrite the same few blocks of a nearly empty site can write again once their writes are folded, also
if they are so many that no journal has reached 16 MiB when the room runs out. Needs a mount namespace.

In the control four guests make the same writes."""

# Takes 3 minutes

import os
import shutil
from contextlib import suppress

from cluster import uris
from nbd import Disk, NbdError
from sites_by_hand import Sites, main
from small_disks import own_disk, unmounting
from verdict import enter_namespace, until

MIB, STEP = 1 << 20, 128 << 10
STORES = [f"s{n + 1}" for n in range(int(os.environ.get("STORES", 3)))]
DISK_MIB, GUESTS = int(os.environ.get("DISK_MIB", 256)), int(os.environ.get("GUESTS", 20))


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    data, *_ = [own_disk(s, name, DISK_MIB) for name in STORES]
    s.site("east", {"c": "catalog,link", "h": "host", **dict.fromkeys(STORES, "storage")})
    s.load("east", "f", {f"vm{n}": os.urandom(STEP) for n in range(4 if control else GUESTS)})
    disks = [Disk(uri, 60) for uri in uris(s.run("launch", "east:f", "--disks-only")).values()]
    block = os.urandom(STEP)

    def writes(disk: Disk) -> bool:
        with suppress(NbdError):
            disk.write(0, block)
            return True
        return False

    written = sum(writes(disks[n % len(disks)]) for n in range(DISK_MIB * MIB // STEP))
    # This folds every journal.
    saved = s.attempt("snapshot", "east:f@folded")[0]
    refused: list[int] = []

    def all_write() -> bool:
        s.attempt("gc", "east")
        refused.append(sum(not writes(disk) for disk in disks))
        return not refused[-1]

    # An idle disk gives its segment up after a minute.
    is_right = bool(until(all_write, 20, 2) or until(all_write, 70, 75))
    journals = sum(it.stat().st_blocks * 512 for it in data.glob("journal/*"))
    status = s.status("east")
    return is_right, (
        f"{written * STEP // MIB} MiB written; snapshot saved: {saved}; {refused[-1]} of {len(disks)} guests "
        f"still cannot write; the site has {status['stored_bytes'] // MIB} MiB of chunks; a node has "
        f"{journals // MIB} MiB of journals and {shutil.disk_usage(data).free // MIB} MiB free; "
        f"status: {status['state']} {status['problems']}"
    )


enter_namespace(own_network=False)
main(unmounting(trial))
