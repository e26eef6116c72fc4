"""A site that 0.8.0 filled with forty guests' journals takes a snapshot once it is upgraded, with every flushed write.
Their blocks compress well, so that all folds fit in the little that an upgrade frees. Needs a mount namespace.

In the control they write a tenth as much."""

import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

from cluster import uris
from last_release import last_release
from nbd import Disk, NbdError
from sites_by_hand import Sites, main
from small_disks import own_disk, unmounting
from upgraded_sites import upgrade
from verdict import enter_namespace, until

STEP, GUESTS = 128 << 10, 40


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    data = own_disk(s, "s1", 400)
    s.site("east", {"c": "catalog,link", "h": "host", "s1": "storage"})
    s.load("east", "f", {f"vm{n}": bytes(STEP) for n in range(GUESTS)})
    addresses = uris(s.run("launch", "east:f", "--disks-only"))

    def write(uri: str) -> int:
        """Returns the number of the last write that was flushed."""
        block, flushed = (os.urandom(4096) * (STEP // 4096))[1:], 0
        with closing(Disk(uri, 30)) as disk, suppress(NbdError, OSError):
            for number in range(1, 16 if control else 160):
                disk.write(0, bytes([number]) + block)
                if number % 10 == 0:
                    disk.flush()
                    flushed = number
        return flushed

    with ThreadPoolExecutor(GUESTS) as pool:
        flushed = dict(zip(addresses, pool.map(write, addresses.values()), strict=True))
    free = shutil.disk_usage(data).free
    upgrade(s)
    if not until(lambda: s.run("snapshot", "east:f@after"), 100, 3):
        return False, f"{free} bytes were free; {s.attempt('snapshot', 'east:f@after')[1]}"
    images = s.export("east:f@after")
    stale = [vm for (vm, _), number in flushed.items() if images[vm][0] < number]
    return not stale, f"{free} bytes were free; stale: {stale}"


enter_namespace(own_network=False)
main(unmounting(trial), last_release())
