# Expected to fail: A disk that 0.8.0 filled to its last byte with journals stays full until it is enlarged, if no fold fits in about 1 MiB.
"""A disk that 0.8.0 left full of journals takes a snapshot once it is upgraded, if what they come to would fit.
Four guests have each written the same 3 MiB four times, so no fold fits in what an upgrade frees.

In the control the disk has room."""

import os
from contextlib import closing

from cluster import uris
from nbd import Disk
from sites_by_hand import Sites
from small_disks import own_disk, shrink_to_contents
from stored_sites import Facts, main
from upgraded_sites import upgrade
from verdict import CONTROL, until

SIZE, STEP = 3 << 20, 128 << 10


def before(s: Sites) -> Facts:
    own_disk(s, "s1", 400)
    s.site("east", {"c": "catalog,link", "h": "host", "s1": "storage"})
    truth = {f"vm{n}": bytes(SIZE) for n in range(4)}
    s.load("east", "f", truth)
    for (vm, _), uri in uris(s.run("launch", "east:f", "--disks-only")).items():
        with closing(Disk(uri)) as disk:
            for _ in range(4):
                truth[vm] = os.urandom(SIZE)
                for at in range(0, SIZE, STEP):
                    disk.write(at, truth[vm][at : at + STEP])
            disk.flush()
    return truth


def after(s: Sites, truth: Facts) -> tuple[bool, str]:
    if not CONTROL:
        shrink_to_contents(s.home / "s1/data")
    upgrade(s)
    if not until(lambda: s.run("snapshot", "east:f@after", timeout=30), 30, 3):
        return False, f"no snapshot: {s.attempt('snapshot', 'east:f@after', timeout=10)[1]}"
    is_right = s.export("east:f@after") == truth
    return is_right, f"the snapshot has every write: {is_right}"


main(before, after, control_is_stored=True)
