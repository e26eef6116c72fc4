# Expected to fail: At a site of three to five catalog and storage nodes, guests' reads stop 3 s after most voters go down.
"""Area: disks. docs/failures.md: when most catalog voters are down, "guests keep reading".

With `--control`, only one of the three goes down."""

import time

from lost_hosts import BLOCK, block, found
from nbd import Disk
from sites_by_hand import Sites, main

WATCH_S, READ_S = 10, 20


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    found(s, "abc", "a")
    s.load("east", "shop", {"db": block(1) * 256})
    vm = s.run("launch", "east:shop", "--disks-only")["vms"][0]
    disk = Disk(vm["disks"][0]["nbd_uri"], timeout=READ_S)
    disk.read(0, BLOCK)
    s.stop(*["s2", "s3"][control:])
    began = time.monotonic()
    while (at := time.monotonic() - began) < WATCH_S:
        try:
            disk.read(0, BLOCK)
        except TimeoutError:
            return False, f"after {at:.1f} s, a read of a cached block waited for over {READ_S} s"
        time.sleep(0.1)
    return True, f"reads went on for {WATCH_S} s"


main(trial)
