"""Forty guests that overwrite the same few blocks, each by little more than a fold's worth, do not leave a nearly
empty site full for good, and lose no flushed write. Needs a mount namespace.

In the control they write a tenth as much."""

# Takes 2 minutes

import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

from cluster import uris
from nbd import Disk, NbdError
from sites_by_hand import Sites, main
from small_disks import own_disk, unmounting
from verdict import enter_namespace, until

STEP, GUESTS, STORES = 128 << 10, 40, ["s1", "s2", "s3"]


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    for name in STORES:
        own_disk(s, name, 400)
    s.site("east", {"c": "catalog,link", "h": "host", **dict.fromkeys(STORES, "storage")})
    s.load("east", "f", {f"vm{n}": bytes(STEP) for n in range(GUESTS)})
    addresses = uris(s.run("launch", "east:f", "--disks-only"))

    def write(uri: str) -> int:
        """Returns the number of the last write that was flushed."""
        block, flushed = os.urandom(STEP - 1), 0
        with closing(Disk(uri, 60)) as disk, suppress(NbdError):
            for number in range(1, 16 if control else 160):
                disk.write(0, bytes([number]) + block)
                if number % 10 == 0:
                    disk.flush()
                    flushed = number
        return flushed

    with ThreadPoolExecutor(GUESTS) as pool:
        flushed = dict(zip(addresses, pool.map(write, addresses.values()), strict=True))
    if not until(lambda: s.run("snapshot", "east:f@after"), 100, 3):
        return False, f"no snapshot: {s.attempt('snapshot', 'east:f@after')[1]}"
    images = s.export("east:f@after")
    stale = [vm for (vm, _), number in flushed.items() if images[vm][0] < number]
    return not stale, f"at least {min(flushed.values())} writes each were flushed; stale: {stale}"


enter_namespace(own_network=False)
main(unmounting(trial))
