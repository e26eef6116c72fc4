"""A site that 0.8.0 filled with forty guests' journals takes a snapshot once it is upgraded, with every flushed write.
Their blocks compress well, so that all folds fit in the little that an upgrade frees.

In the control they write a tenth as much."""

import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

from cluster import uris
from nbd import Disk, NbdError
from sites_by_hand import Sites
from small_disks import own_disk
from stored_sites import Facts, main
from upgraded_sites import upgrade
from verdict import CONTROL, need, until

STEP, GUESTS = 128 << 10, 40


def before(s: Sites) -> Facts:
    data = own_disk(s, "s1", 400)
    s.site("east", {"c": "catalog,link", "h": "host", "s1": "storage"})
    s.load("east", "f", {f"vm{n}": bytes(STEP) for n in range(GUESTS)})
    addresses = uris(s.run("launch", "east:f", "--disks-only"))

    def write(uri: str) -> int:
        """Returns the number of the last write that was flushed."""
        block, flushed = (os.urandom(4096) * (STEP // 4096))[1:], 0
        with closing(Disk(uri, 30)) as disk, suppress(NbdError, OSError):
            for number in range(1, 16 if CONTROL else 160):
                disk.write(0, bytes([number]) + block)
                if number % 10 == 0:
                    disk.flush()
                    flushed = number
        return flushed

    with ThreadPoolExecutor(GUESTS) as pool:
        flushed = dict(zip(addresses, pool.map(write, addresses.values()), strict=True))
    s.stop(*s.nodes)
    return {
        "flushed": {vm: n for (vm, _), n in flushed.items()},
        "free": shutil.disk_usage(data).free,
    }


def after(s: Sites, facts: Facts) -> tuple[bool, str]:
    free = shutil.disk_usage(s.home / "s1/data").free
    need(lambda: free <= facts["free"], 0, "the disk to be as full as it was left")
    upgrade(s)
    if not until(lambda: s.run("snapshot", "east:f@after"), 100, 3):
        return False, f"{free} bytes were free; {s.attempt('snapshot', 'east:f@after')[1]}"
    images = s.export("east:f@after")
    stale = [vm for vm, number in facts["flushed"].items() if images[vm][0] < number]
    return not stale, f"{free} bytes were free; stale: {stale}"


main(before, after)
