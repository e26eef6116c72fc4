"""Once a pack's inode is mended its snapshot reads back and collection works, also if the only storage node has filled up meanwhile."""

import os
import time

from damaged_inodes import start_with_flipped_bits
from storage_site import main
from verdict import Refused, enter_namespace, need, until


def fill(sites):
    """Imports until not even 1 MiB fits. Returns the flocks."""
    flocks, mib = [], 64
    while mib:
        try:
            sites.load("east", f"fill{len(flocks)}", {"vm": os.urandom(mib << 20)})
            flocks.append(f"fill{len(flocks)}")
        except Refused:
            mib //= 4
    return flocks


def trial(sites, control):  # In the control no inode is damaged.
    sites.mount_disk("s", 256)
    sites.site("east", {"c": "catalog,link", "s": "storage"})
    image = {"vm": os.urandom(3 << 20)}
    sites.load("east", "f", image)
    sites.stop("s")
    inodes = [] if control else [max(sites.data("s").glob("store/packs/*")).stat().st_ino]
    start_with_flipped_bits(sites, "s", inodes)
    need(lambda: sites.exit_status("s") or sites.log("s").count(" started ") == 2, 60, "s")
    flocks = [] if sites.exit_status("s") else fill(sites)
    time.sleep(25)  # An idle node makes a checkpoint.

    sites.stop("s")
    start_with_flipped_bits(sites, "s", inodes)
    for flock in flocks:
        sites.run("rm", f"east:{flock}", "--yes")

    def reads_back():
        return sites.attempt("gc", "east") and sites.export("east:f@one") == image

    is_back = bool(until(reads_back, 45, 2))
    failures = [line for line in sites.log("s").splitlines() if "upkeep failed" in line]
    return is_back, (
        f"{len(flocks)} flocks deleted; damaged: {sites.status('east')['damaged']}; "
        f"gc: {sites.attempt('gc', 'east')[1]}; upkeep: {failures[-1:]}"
    )


enter_namespace()
main(trial)
