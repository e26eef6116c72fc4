# Expected to fail: see the README's known issues.
"""A source that gave its destination up and is paired with it again keeps what a moved flock there has yet to fetch.

The flock is deleted at the source only after the pairing, as it may be once `move` has returned. The control gives
no site up."""

import os
import time

from nbd import Disk, NbdError
from sites_by_hand import main


def trial(s, control):
    s.found_pair()
    image = os.urandom(24 << 20)
    s.load("east", "f", {"vm": image})
    s.run("launch", "east:f", "--disks-only")
    s.run("link", "cap", "east", "west", "2mbit")
    uri = s.run("move", "east:f", "west", "--disks-only")["vms"][0]["disks"][0]["nbd_uri"]

    s.stop("w1")
    if not control:
        s.run("site", "unpair", "east", "west", "--force")
    s.start("w1")
    s.settle("west")
    s.run("site", "pair", "east", "west")
    s.run("link", "cap", "east", "west", "2mbit")
    time.sleep(8)  # For the two sites to speak again.

    is_deleted, _ = s.attempt("rm", "east:f", "--yes")
    freed = sum(s.run("gc", "east")["bytes_freed"] for _ in range(3))
    s.run("link", "cap", "east", "west", "off")
    try:
        is_whole = Disk(uri, 10 if freed else 60).read(0, len(image)) == image
    except (OSError, NbdError):
        is_whole = False
    return is_whole, (
        f"rm worked: {is_deleted}; east freed {freed} bytes; the disk reads whole: {is_whole}; "
        f"west says {s.status('west')['problems'][:1]}"
    )


main(trial)
